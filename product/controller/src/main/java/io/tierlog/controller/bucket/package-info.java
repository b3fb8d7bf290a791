@NullMarked
package io.tierlog.controller.bucket;

import org.jspecify.annotations.NullMarked;
