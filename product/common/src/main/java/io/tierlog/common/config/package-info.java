@NullMarked
package io.tierlog.common.config;

import org.jspecify.annotations.NullMarked;
