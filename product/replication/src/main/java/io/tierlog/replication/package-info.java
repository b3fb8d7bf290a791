@NullMarked
package io.tierlog.replication;

import org.jspecify.annotations.NullMarked;
