@NullMarked
package io.tierlog.broker.reader;

import org.jspecify.annotations.NullMarked;
