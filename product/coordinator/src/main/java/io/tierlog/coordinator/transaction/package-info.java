/** The coordinator of transactional ids: producer epochs, decisions, timeouts and markers. */
@NullMarked
package io.tierlog.coordinator.transaction;

import org.jspecify.annotations.NullMarked;
