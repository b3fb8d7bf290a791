@NullMarked
package io.tierlog.server.group;

import org.jspecify.annotations.NullMarked;
