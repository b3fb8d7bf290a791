package io.tierlog.systemtests.durability;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The output of one {@code strace -f -y -xx} process. A thread stays stopped while its call's entry or exit is printed,
 * so a call whose exit line precedes another's entry line was complete before that one began, in any of the processes.
 */
final class SystemCallTrace {
    private static final Pattern ENTRY = Pattern.compile("(\\d+) +(\\w+)\\((\\d+)<([^>]*)>(.*)");
    private static final Pattern RESUMPTION = Pattern.compile("(\\d+) +<\\.\\.\\. \\w+ resumed>(.*)");
    private static final Pattern RESULT = Pattern.compile("\\) += (-?\\d+)");
    private static final Pattern STRING = Pattern.compile("\"([^\"]*)\"");
    private static final Set<String> SYNC_CALLS = Set.of("fsync", "fdatasync");
    private static final int O_DSYNC = 0x1000;
    private static final String ZSTD_MAGIC = decodeHex("\\x28\\xb5\\x2f\\xfd");

    record Descriptor(int number, String path) {}

    /** {@code data} has one character for each written byte. {@code result} is -1 after an error. */
    record Call(String name, Descriptor descriptor, String data, int entryIndex, int exitIndex, long result) {
        boolean hasWritten(String bytes) {
            int index = data.indexOf(bytes);
            return index >= 0 && index + bytes.length() <= result;
        }

        /** Returns whether the call has written {@code bytes}, or a whole zstd frame that contains them. */
        boolean hasStored(String bytes) {
            if (hasWritten(bytes)) {
                return true;
            }
            String written = data.substring(0, Math.clamp(result, 0, data.length()));
            for (int index = written.indexOf(ZSTD_MAGIC); index >= 0; index = written.indexOf(ZSTD_MAGIC, index + 1)) {
                if (decompressFrame(written.substring(index)).contains(bytes)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final List<Call> calls = new ArrayList<>();
    private final Set<Descriptor> synchronousDescriptors;

    SystemCallTrace(Path file, Set<Descriptor> synchronousDescriptors) throws IOException {
        this.synchronousDescriptors = synchronousDescriptors;
        Map<String, Call> unfinishedCalls = new HashMap<>();
        List<String> lines = Files.readAllLines(file);
        for (int index = 0; index < lines.size(); index++) {
            Matcher entry = ENTRY.matcher(lines.get(index));
            Matcher resumption = RESUMPTION.matcher(lines.get(index));
            if (entry.matches()) {
                String data = STRING.matcher(entry.group(5))
                        .results()
                        .map(string -> decodeHex(string.group(1)))
                        .collect(Collectors.joining());
                Descriptor descriptor = new Descriptor(Integer.parseInt(entry.group(3)), decodeHex(entry.group(4)));
                Call call = new Call(entry.group(2), descriptor, data, index, -1, -1);
                unfinishedCalls.put(entry.group(1), call);
                completeCall(call, entry.group(5), index);
            } else if (resumption.matches() && unfinishedCalls.containsKey(resumption.group(1))) {
                completeCall(unfinishedCalls.remove(resumption.group(1)), resumption.group(2), index);
            }
        }
    }

    /** Returns the descriptors of a process that are open with O_DSYNC or O_SYNC, whose writes include a sync. */
    static Set<Descriptor> listSynchronousDescriptors(long pid) throws IOException {
        Set<Descriptor> descriptors = new HashSet<>();
        Path process = Path.of("/proc", Long.toString(pid));
        try (Stream<Path> links = Files.list(process.resolve("fd"))) {
            for (Path link : links.toList()) {
                String number = link.getFileName().toString();
                try {
                    String flags = Files.readAllLines(process.resolve("fdinfo").resolve(number)).stream()
                            .filter(line -> line.startsWith("flags:"))
                            .findFirst()
                            .orElseThrow();
                    if ((Integer.parseInt(flags.split("\\s+")[1], 8) & O_DSYNC) != 0) {
                        descriptors.add(new Descriptor(
                                Integer.parseInt(number),
                                Files.readSymbolicLink(link).toString()));
                    }
                } catch (NoSuchFileException _) {
                    // The process has closed the descriptor since the listing.
                }
            }
        }
        return descriptors;
    }

    /** Returns the line at which the first write of {@code bytes} to a socket begins. */
    OptionalInt findSocketWrite(String bytes) {
        return calls.stream()
                .filter(call -> call.descriptor().path().startsWith("socket:") && call.hasWritten(bytes))
                .mapToInt(Call::entryIndex)
                .min();
    }

    /** Returns the line at which {@code bytes} first are on stable storage in a file under {@code directory}. */
    OptionalInt findCompletedSync(String bytes, Path directory) {
        return calls.stream()
                .filter(call -> Path.of(call.descriptor().path()).startsWith(directory) && call.hasStored(bytes))
                .flatMap(write -> synchronousDescriptors.contains(write.descriptor())
                        ? Stream.of(write)
                        : calls.stream().filter(call -> isSyncAfter(call, write)))
                .mapToInt(Call::exitIndex)
                .min();
    }

    private static boolean isSyncAfter(Call call, Call write) {
        return SYNC_CALLS.contains(call.name())
                && call.result() == 0
                && call.descriptor().path().equals(write.descriptor().path())
                && call.entryIndex() > write.exitIndex();
    }

    private void completeCall(Call call, String lineEnd, int exitIndex) {
        Matcher result = RESULT.matcher(lineEnd);
        if (result.find()) {
            calls.add(new Call(
                    call.name(),
                    call.descriptor(),
                    call.data(),
                    call.entryIndex(),
                    exitIndex,
                    Long.parseLong(result.group(1))));
        }
    }

    /** Returns the contents of the zstd frame at the start of {@code data}, or nothing if it is incomplete. */
    private static String decompressFrame(String data) {
        try {
            return new String(
                    Zstd.decompressFrame(data.getBytes(StandardCharsets.ISO_8859_1)), StandardCharsets.ISO_8859_1);
        } catch (ZstdException _) {
            return "";
        }
    }

    private static String decodeHex(String text) {
        return text.startsWith("\\x")
                ? new String(HexFormat.of().withPrefix("\\x").parseHex(text), StandardCharsets.ISO_8859_1)
                : text;
    }
}
