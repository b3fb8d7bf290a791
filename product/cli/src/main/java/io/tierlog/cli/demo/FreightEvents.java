package io.tierlog.cli.demo;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates the demo's events. An event is a function of its sequence number, so a reader can check every byte. */
final class FreightEvents {
    private static final int TRUCK_COUNT = 500;
    private static final String PREFIX = "{\"sequence\":";
    private static final List<String> DEPOTS =
            List.of("Antwerp", "Basel", "Duisburg", "Gdansk", "Lyon", "Milan", "Rotterdam");
    private static final List<String> SCAN_TYPES = List.of("loaded", "in-transit", "unloaded", "delivered");

    private FreightEvents() {}

    static String createKey(int sequence) {
        return "truck-" + sequence % TRUCK_COUNT;
    }

    static String createValue(int sequence) {
        SplittableRandom random = new SplittableRandom(sequence);
        String scans = IntStream.range(0, random.nextInt(8, 14))
                .mapToObj(_ -> "{\"parcel\":\"P" + random.nextInt(100_000_000) + "\",\"scan\":\""
                        + SCAN_TYPES.get(random.nextInt(SCAN_TYPES.size())) + "\",\"destination\":\""
                        + DEPOTS.get(random.nextInt(DEPOTS.size())) + "\",\"grams\":" + random.nextInt(30_000) + "}")
                .collect(Collectors.joining(","));
        return PREFIX + sequence + ",\"truck\":\"" + createKey(sequence) + "\",\"latitude\":"
                + random.nextInt(440_000, 550_000) / 1e4 + ",\"longitude\":" + random.nextInt(20_000, 190_000) / 1e4
                + ",\"scans\":[" + scans + "]}";
    }

    static int parseSequence(String value) {
        return Integer.parseInt(value, PREFIX.length(), value.indexOf(','), 10);
    }
}
