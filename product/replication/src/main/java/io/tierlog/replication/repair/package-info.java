@NullMarked
package io.tierlog.replication.repair;

import org.jspecify.annotations.NullMarked;
