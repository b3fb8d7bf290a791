package io.tierlog.common;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Binary search in random-access lists that are sorted by an offset or a position. */
public final class SortedLists {
    private SortedLists() {}

    /** Returns the index of the first element whose key is above {@code value}, or the size of the list. */
    public static <T> int findFirstAbove(List<T> elements, ToLongFunction<T> getKey, long value) {
        int lowIndex = 0;
        int highIndex = elements.size();
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (getKey.applyAsLong(elements.get(middleIndex)) > value) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    /** Returns the first element whose key is above {@code value}, or null. */
    public static <T> @Nullable T findElementAbove(List<T> elements, ToLongFunction<T> getKey, long value) {
        int index = findFirstAbove(elements, getKey, value);
        return index < elements.size() ? elements.get(index) : null;
    }
}
