/** Keeps the local logs that may be the last copy of a record, and reports them and the committed offsets to the controller. */
@NullMarked
package io.tierlog.replication.copies;

import org.jspecify.annotations.NullMarked;
