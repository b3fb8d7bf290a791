@NullMarked
package io.tierlog.localstore.proxy;

import org.jspecify.annotations.NullMarked;
