@NullMarked
package io.tierlog.objectstore.s3;

import org.jspecify.annotations.NullMarked;
