@NullMarked
package io.tierlog.broker.fetch;

import org.jspecify.annotations.NullMarked;
