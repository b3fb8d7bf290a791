@NullMarked
package io.tierlog.server.diagnosis;

import org.jspecify.annotations.NullMarked;
