@NullMarked
package io.tierlog.broker.admin;

import org.jspecify.annotations.NullMarked;
