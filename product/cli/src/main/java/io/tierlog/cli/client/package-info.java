@NullMarked
package io.tierlog.cli.client;

import org.jspecify.annotations.NullMarked;
