/** Carries requests between the coordinators and the participants of transactions. */
@NullMarked
package io.tierlog.broker.transaction;

import org.jspecify.annotations.NullMarked;
