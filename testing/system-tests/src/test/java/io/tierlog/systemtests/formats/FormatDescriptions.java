package io.tierlog.systemtests.formats;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.metadata.codec.StoredNames;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Describes formats and messages as lines of text, which change when their encoding does. */
final class FormatDescriptions {
    private static final Pattern WRITE_CALL = Pattern.compile(
            "(io/netty/buffer/ByteBuf(OutputStream)?|java/nio/ByteBuffer|java/io/DataOutput(Stream)?)\\.(write|put|set)(Boolean|Byte|Short|Medium|Int|Long|Float|Double|UTF)(LE)?"
                    + "|java/nio/ByteBuffer\\.put|io/tierlog/.*/(IdCodec|PullProtocol)\\.write.*");

    private FormatDescriptions() {}

    /** Describes the records, sealed interfaces and enums that {@code rootTypes} contain at {@code featureLevel}, under their stored names. */
    static SortedSet<String> describeSchemas(Collection<? extends Type> rootTypes, int featureLevel) {
        SortedSet<String> lines = new TreeSet<>();
        Set<Class<?>> visitedTypes = new HashSet<>();
        rootTypes.forEach(type -> describeType(type, featureLevel, visitedTypes, lines));
        return lines;
    }

    /** Describes the envelopes that {@code type} declares. */
    static List<String> describeEnvelopes(Class<?> type) throws IllegalAccessException {
        List<String> lines = new ArrayList<>();
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers()) && field.getType() == BlobFormat.class) {
                field.setAccessible(true);
                BlobFormat format = (BlobFormat) field.get(null);
                lines.add("envelope magic=0x%08X version=%d".formatted(format.magic(), format.version()));
            }
        }
        return lines;
    }

    /** Describes each method of {@code type} that writes binary fields: their types in order, each with the accessor, field or constant that yields it. */
    static List<String> describeEncoders(Class<?> type) throws IOException {
        List<String> lines = new ArrayList<>();
        try (InputStream input = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            for (MethodModel method : ClassFile.of().parse(input.readAllBytes()).methods()) {
                method.code()
                        .map(FormatDescriptions::listWrites)
                        .filter(writes -> !writes.isEmpty())
                        .ifPresent(writes -> lines.add(
                                "encoder " + type.getNestHost().getSimpleName() + ": " + String.join(" ", writes)));
            }
        }
        return lines;
    }

    private static List<String> listWrites(CodeModel code) {
        List<String> writes = new ArrayList<>();
        String source = "";
        for (CodeElement element : code) {
            if (element instanceof InvokeInstruction call) {
                String name = call.name().stringValue();
                boolean isWrite = WRITE_CALL
                        .matcher(call.owner().asInternalName() + "." + name)
                        .matches();
                if (isWrite) {
                    writes.add(name + "(" + source + ")");
                }
                source = isWrite ? "" : name;
            } else if (element instanceof FieldInstruction field) {
                source = field.name().stringValue();
            } else if (element instanceof ConstantInstruction constant) {
                source = String.valueOf(constant.constantValue());
            } else if (element instanceof LoadInstruction) {
                source = "";
            }
        }
        return writes;
    }

    /** Adds the lines of {@code type}, and returns its name. */
    private static String describeType(Type type, int featureLevel, Set<Class<?>> visitedTypes, Set<String> lines) {
        if (type instanceof ParameterizedType parameterized) {
            return describeType(parameterized.getRawType(), featureLevel, visitedTypes, lines)
                    + Stream.of(parameterized.getActualTypeArguments())
                            .map(argument -> describeType(argument, featureLevel, visitedTypes, lines))
                            .toList();
        }
        if (!(type instanceof Class<?> storedType)) {
            return "?";
        }
        String name = StoredNames.getTypeName(storedType);
        if (!visitedTypes.add(storedType)) {
            return name;
        }
        if (storedType.isRecord()) {
            List<String> components = new ArrayList<>();
            for (RecordComponent component : storedType.getRecordComponents()) {
                if (isEnabled(component, featureLevel)) {
                    JsonProperty property = component.getAccessor().getAnnotation(JsonProperty.class);
                    components.add(describeType(component.getGenericType(), featureLevel, visitedTypes, lines) + " "
                            + (property == null ? component.getName() : property.value()));
                }
            }
            // The interfaces of a request name its result.
            List<String> resultTypes = Stream.of(storedType.getGenericInterfaces())
                    .filter(parent -> parent instanceof ParameterizedType generic
                            && generic.getRawType() == ControllerRequest.class)
                    .map(parent -> describeType(parent, featureLevel, visitedTypes, lines))
                    .toList();
            lines.add("record %s(%s) %s"
                    .formatted(name, String.join(", ", components), String.join("", resultTypes))
                    .strip());
        } else if (storedType.isEnum()) {
            // Some binary formats store the ordinals.
            lines.add("enum " + name + " "
                    + Stream.of(storedType.getFields())
                            .filter(field -> field.isEnumConstant() && isEnabled(field, featureLevel))
                            .map(Field::getName)
                            .toList());
        } else if (storedType.isSealed() && storedType.getName().startsWith("io.tierlog.")) {
            Stream.of(storedType.getPermittedSubclasses())
                    .filter(subtype -> isEnabled(subtype, featureLevel))
                    .forEach(subtype -> lines.add(
                            "subtype " + name + " " + describeType(subtype, featureLevel, visitedTypes, lines)));
        }
        return name;
    }

    private static boolean isEnabled(AnnotatedElement element, int featureLevel) {
        RequiresFeature requirement = element.getAnnotation(RequiresFeature.class);
        return requirement == null || requirement.value().isEnabled(featureLevel);
    }
}
