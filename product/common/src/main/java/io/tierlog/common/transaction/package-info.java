/** The values of transactions that logs, objects and coordinators share. */
@NullMarked
package io.tierlog.common.transaction;

import org.jspecify.annotations.NullMarked;
