@NullMarked
package io.tierlog.server.operator;

import org.jspecify.annotations.NullMarked;
