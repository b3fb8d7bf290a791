/** Behavior that exists only for a defect of one client, which each class names. A further defect is documented instead. */
@NullMarked
package io.tierlog.server.workaround;

import org.jspecify.annotations.NullMarked;
