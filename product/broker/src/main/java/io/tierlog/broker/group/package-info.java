@NullMarked
package io.tierlog.broker.group;

import org.jspecify.annotations.NullMarked;
