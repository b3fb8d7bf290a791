package io.tierlog.benchmark.requests;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;

/**
 * A request in which one array is as large as it may be.
 *
 * @param path the names of the arrays that lead to that one; empty for a request that selects everything instead
 * @param equalKeys whether all elements of the array are equal
 */
record RequestShape(ApiKeys apiKey, List<String> path, int elementCount, boolean equalKeys) {
    /** Returns a shape for each array in the schema of {@code apiKey}, so that a new type or array needs no change here. */
    static List<RequestShape> listShapes(ApiKeys apiKey, int elementCount, boolean equalKeys) {
        List<List<String>> paths = new ArrayList<>();
        collectPaths(getSchema(apiKey), List.of(), paths);
        return paths.stream()
                .map(path -> new RequestShape(apiKey, path, elementCount, equalKeys))
                .toList();
    }

    static Schema getSchema(ApiKeys apiKey) {
        return apiKey.messageType.requestSchemas()[RequestConnection.getVersion(apiKey)];
    }

    static List<String> extendPath(List<String> path, String fieldName) {
        return Stream.concat(path.stream(), Stream.of(fieldName)).toList();
    }

    @Override
    public String toString() {
        return path.isEmpty()
                ? apiKey.name + " of everything"
                : "%s %s x%d%s".formatted(apiKey.name, String.join(".", path), elementCount, equalKeys ? " equal" : "");
    }

    private static void collectPaths(Schema schema, List<String> parent, List<List<String>> paths) {
        for (BoundField field : schema.fields()) {
            field.def.type.arrayElementType().ifPresent(elementType -> {
                List<String> path = extendPath(parent, field.def.name);
                paths.add(path);
                if (elementType instanceof Schema elementSchema) {
                    collectPaths(elementSchema, path, paths);
                }
            });
        }
    }
}
