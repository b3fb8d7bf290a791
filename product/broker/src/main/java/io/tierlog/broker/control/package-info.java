@NullMarked
package io.tierlog.broker.control;

import org.jspecify.annotations.NullMarked;
