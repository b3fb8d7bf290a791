@NullMarked
package io.tierlog.metadata.decision;

import org.jspecify.annotations.NullMarked;
