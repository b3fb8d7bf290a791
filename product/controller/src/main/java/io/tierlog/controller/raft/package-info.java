@NullMarked
package io.tierlog.controller.raft;

import org.jspecify.annotations.NullMarked;
