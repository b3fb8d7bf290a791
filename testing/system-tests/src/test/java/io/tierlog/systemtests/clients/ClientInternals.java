package io.tierlog.systemtests.clients;

import java.lang.reflect.Field;

/** Reads private fields of the Java clients, for tests that choose an interleaving of its threads. */
final class ClientInternals {
    private ClientInternals() {}

    static Object readField(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
