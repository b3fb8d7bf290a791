@NullMarked
package io.tierlog.common.http;

import org.jspecify.annotations.NullMarked;
