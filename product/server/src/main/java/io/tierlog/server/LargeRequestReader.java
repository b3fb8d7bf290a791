package io.tierlog.server;

import io.tierlog.common.KeyedEntries;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Parses the body of a request in linear time, by its schema, into Kafka's generated classes. Their own parsers add each
 * element of a keyed array to a hash table that takes quadratic time for consecutive keys and cubic time for equal ones.
 * As with {@link KeyedEntries}, the resulting collections support only iteration. Tagged fields are skipped; no request that
 * runs in the background has a known one.
 */
final class LargeRequestReader {
    private final RequestReader input;
    private final Map<BoundField, Method> setters = new HashMap<>();

    /** Creates a reader of the body that follows the header in {@code input}, which also counts the entries. */
    LargeRequestReader(RequestReader input) {
        this.input = input;
    }

    AbstractRequest readBody(RequestHeader header) {
        ApiMessage data = header.apiKey().messageType.newRequest();
        try {
            readFields(header.apiKey().messageType.requestSchemas()[header.apiVersion()], data);
            if (data instanceof ListOffsetsRequestData listOffsets) {
                return createListOffsetsRequest(listOffsets, header.apiVersion());
            }
            String dataName = data.getClass().getSimpleName();
            // The class of this request type alone is not named after its data.
            String className =
                    dataName.replace("OffsetForLeader", "OffsetsForLeader").replaceFirst("Data$", "");
            return createRequest(
                    Class.forName(AbstractRequest.class.getPackageName() + "." + className), data, header.apiVersion());
        } catch (InvocationTargetException e) {
            throw new InvalidRequestException("The request is invalid: " + e.getCause(), e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot build a request of type " + header.apiKey().name, e);
        }
    }

    /** Hides the topics from the constructor, whose search for duplicates takes quadratic time for colliding names. */
    private static AbstractRequest createListOffsetsRequest(ListOffsetsRequestData data, short version)
            throws ReflectiveOperationException {
        List<ListOffsetsRequestData.ListOffsetsTopic> topics = data.topics();
        AbstractRequest request = createRequest(ListOffsetsRequest.class, data.setTopics(List.of()), version);
        data.setTopics(topics);
        return request;
    }

    /** The constructors are mostly private, and take their two parameters in either order. */
    private static AbstractRequest createRequest(Class<?> type, ApiMessage data, short version)
            throws ReflectiveOperationException {
        for (Constructor<?> constructor : type.getDeclaredConstructors()) {
            List<Class<?>> parameters = List.of(constructor.getParameterTypes());
            if (parameters.size() == 2 && parameters.containsAll(List.of(data.getClass(), short.class))) {
                constructor.setAccessible(true);
                return (AbstractRequest)
                        (parameters.getFirst() == short.class
                                ? constructor.newInstance(version, data)
                                : constructor.newInstance(data, version));
            }
        }
        throw new NoSuchMethodException(type.getName() + " has no constructor for its data");
    }

    private void readFields(Schema schema, Object target) throws ReflectiveOperationException {
        for (BoundField field : schema.fields()) {
            if (field.def.type instanceof TaggedFields) {
                skipTaggedFields();
            } else {
                Method setter = findSetter(field, target.getClass());
                setter.invoke(
                        target,
                        field.def.type.isArray()
                                ? readArray(field.def.type, setter)
                                : readValue(field.def.type, setter.getParameterTypes()[0]));
            }
        }
    }

    private @Nullable Object readValue(Type type, Class<?> javaType) throws ReflectiveOperationException {
        if (type instanceof Schema schema) {
            if (type.isNullable() && input.readByte() < 0) {
                return null;
            }
            Object struct = javaType.getConstructor().newInstance();
            readFields(schema, struct);
            return struct;
        }
        Object value = type.read(input.buffer());
        if (value instanceof String text) {
            return RequestReader.requireRepeatable(text);
        }
        return value instanceof ByteBuffer bytes && javaType == byte[].class ? Utils.toArray(bytes) : value;
    }

    private @Nullable Collection<Object> readArray(Type type, Method setter) throws ReflectiveOperationException {
        int length = type instanceof CompactArrayOf ? input.readUnsignedVarint() - 1 : input.readInt();
        if (length < 0 && type.isNullable()) {
            return null;
        }
        requireCount(length);
        Type elementType = type.arrayElementType().orElseThrow();
        Class<?> collectionClass = setter.getParameterTypes()[0];
        boolean keyed = collectionClass != List.class;
        var genericType = (ParameterizedType)
                (keyed ? collectionClass.getGenericSuperclass() : setter.getGenericParameterTypes()[0]);
        Class<?> elementClass = (Class<?>) genericType.getActualTypeArguments()[0];
        List<Object> elements = new ArrayList<>();
        for (int index = 0; index < length; index++) {
            elements.add(readValue(elementType, elementClass));
        }
        return keyed ? createKeyedCollection(collectionClass, (Schema) elementType, elementClass, elements) : elements;
    }

    /** The key of every keyed struct includes its first string, or its first field if it has no string. */
    @SuppressWarnings("unchecked") // The collection's element class is elementClass.
    private Collection<Object> createKeyedCollection(
            Class<?> collectionClass, Schema schema, Class<?> elementClass, List<Object> elements)
            throws ReflectiveOperationException {
        BoundField keyField = Arrays.stream(schema.fields())
                .filter(field -> field.def.type.toString().endsWith("STRING"))
                .findFirst()
                .orElse(schema.get(0));
        Method setter = findSetter(keyField, elementClass);
        Method getter =
                elementClass.getMethod(Character.toLowerCase(setter.getName().charAt(3))
                        + setter.getName().substring(4));
        var collection = (Collection<Object>) collectionClass.getConstructor().newInstance();
        if (getter.getReturnType() == String.class) {
            KeyedEntries.addNamedEntries(
                    collection,
                    elements,
                    element -> (String) invokeAccessor(getter, element),
                    (element, key) -> invokeAccessor(setter, element, key));
        } else {
            KeyedEntries.addIndexedEntries(
                    collection,
                    elements,
                    element -> (Integer) invokeAccessor(getter, element),
                    (element, key) -> invokeAccessor(setter, element, key));
        }
        return collection;
    }

    private void skipTaggedFields() {
        int count = input.readUnsignedVarint();
        requireCount(count);
        for (int index = 0; index < count; index++) {
            input.readUnsignedVarint();
            input.readArray(input.readUnsignedVarint());
        }
    }

    private void requireCount(int count) {
        if (count < 0) {
            throw new InvalidRequestException("The request has an array with length=" + count);
        }
        input.addEntries(count);
    }

    private Method findSetter(BoundField field, Class<?> owner) {
        return setters.computeIfAbsent(
                field,
                _ -> Arrays.stream(owner.getDeclaredMethods())
                        .filter(method -> method.getName().equalsIgnoreCase("set" + field.def.name.replace("_", "")))
                        .findFirst()
                        .orElseThrow());
    }

    private static Object invokeAccessor(Method accessor, Object target, Object... arguments) {
        try {
            return accessor.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(accessor.toString(), e);
        }
    }
}
