@NullMarked
package io.tierlog.replication.leader;

import org.jspecify.annotations.NullMarked;
