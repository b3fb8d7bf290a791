package io.tierlog.simulation;

import io.tierlog.simulation.fault.FaultKind;
import io.tierlog.simulation.fault.Incident;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Narrows what seeds draw.
 *
 * @param requiredKinds the kinds that every seed has, beside those that it draws
 * @param incidents the incidents from which each seed draws one
 */
public record FaultSelection(Set<FaultKind> requiredKinds, List<Incident> incidents) {
    public static final FaultSelection DEFAULT = new FaultSelection(Set.of(), Incident.getDefaultIncidents());

    /** Uses a generator of its own, so that a seed runs alike whether its incident was drawn or selected. */
    Incident chooseIncident(long seed) {
        return incidents.get(new SplittableRandom(~seed).nextInt(incidents.size()));
    }
}
