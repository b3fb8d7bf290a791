@NullMarked
package io.tierlog.tiering.resource;

import org.jspecify.annotations.NullMarked;
