package io.tierlog.metadata.access;

import java.util.Comparator;
import org.apache.kafka.clients.admin.ScramMechanism;

/** The owner and the mechanism of a SCRAM credential. */
public record ScramIdentity(String userName, ScramMechanism mechanism) implements Comparable<ScramIdentity> {
    private static final Comparator<ScramIdentity> ORDER =
            Comparator.comparing(ScramIdentity::userName).thenComparing(ScramIdentity::mechanism);

    @Override
    public int compareTo(ScramIdentity other) {
        return ORDER.compare(this, other);
    }
}
