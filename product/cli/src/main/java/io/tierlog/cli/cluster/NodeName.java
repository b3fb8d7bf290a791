package io.tierlog.cli.cluster;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Identifies one process of a local cluster, and names its directory. */
public record NodeName(Kind kind, int id) {
    public static final NodeName STORE = new NodeName(Kind.STORE, 1);

    private static final Pattern NUMBERED_NAME = Pattern.compile("(broker|controller|reader)-([1-9]\\d{0,3})");

    /** In the order in which a full stop ends them. */
    public enum Kind {
        READER,
        BROKER,
        CONTROLLER,
        STORE
    }

    public static NodeName nameBroker(int id) {
        return new NodeName(Kind.BROKER, id);
    }

    public static NodeName nameController(int id) {
        return new NodeName(Kind.CONTROLLER, id);
    }

    public static NodeName nameReader(int id) {
        return new NodeName(Kind.READER, id);
    }

    public static NodeName parseName(String name) {
        if (name.equals(STORE.toString())) {
            return STORE;
        }
        Matcher matcher = NUMBERED_NAME.matcher(name);
        if (!matcher.matches()) {
            throw new CommandLine.TypeConversionException(
                    "'" + name + "' is not broker-N, controller-N, reader-N or store");
        }
        return new NodeName(
                Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), Integer.parseInt(matcher.group(2)));
    }

    @Override
    public String toString() {
        return kind == Kind.STORE ? "store" : kind.name().toLowerCase(Locale.ROOT) + "-" + id;
    }

    static final class Converter implements CommandLine.ITypeConverter<NodeName> {
        @Override
        public NodeName convert(String name) {
            return parseName(name);
        }
    }
}
