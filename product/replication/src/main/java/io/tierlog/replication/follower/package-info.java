@NullMarked
package io.tierlog.replication.follower;

import org.jspecify.annotations.NullMarked;
