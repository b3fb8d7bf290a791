@NullMarked
package io.tierlog.controller;

import org.jspecify.annotations.NullMarked;
