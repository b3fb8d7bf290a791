@NullMarked
package io.tierlog.metadata.rpc;

import org.jspecify.annotations.NullMarked;
