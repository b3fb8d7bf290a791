/** The part that a partition has in transactions, and the requests between it and their coordinators. */
@NullMarked
package io.tierlog.coordinator.participant;

import org.jspecify.annotations.NullMarked;
