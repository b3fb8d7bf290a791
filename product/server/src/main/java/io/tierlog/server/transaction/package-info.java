/** The Kafka requests of transactional producers and of the tools that inspect them. */
@NullMarked
package io.tierlog.server.transaction;

import org.jspecify.annotations.NullMarked;
