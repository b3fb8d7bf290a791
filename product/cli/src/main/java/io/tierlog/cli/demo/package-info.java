@NullMarked
package io.tierlog.cli.demo;

import org.jspecify.annotations.NullMarked;
