@NullMarked
package io.tierlog.server.admin;

import org.jspecify.annotations.NullMarked;
