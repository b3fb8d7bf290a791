package io.tierlog.metadata.access;

import java.util.UUID;
import java.util.regex.Pattern;

/** The name of a topic whose real name a restore does not know, or cannot use. */
public final class RestoredTopicName {
    public static final String PREFIX = "restored-";

    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private RestoredTopicName() {}

    public static String formatName(UUID topicId) {
        return PREFIX + topicId;
    }

    public static boolean matchesName(String name) {
        return name.startsWith(PREFIX) && NAME.matcher(name).matches();
    }
}
