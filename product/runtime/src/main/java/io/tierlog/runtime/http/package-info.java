@NullMarked
package io.tierlog.runtime.http;

import org.jspecify.annotations.NullMarked;
