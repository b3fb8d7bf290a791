@NullMarked
package io.tierlog.replication.protocol;

import org.jspecify.annotations.NullMarked;
