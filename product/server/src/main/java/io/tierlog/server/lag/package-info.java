/** The lag of consumer groups. */
@org.jspecify.annotations.NullMarked
package io.tierlog.server.lag;
