package dev.tollgate.formats;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperBuilder;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The settings that all formats share. */
final class Mappers {
    static final int MAX_NESTING = 32;

    private Mappers() {}

    static <M extends ObjectMapper, B extends MapperBuilder<M, B>> B common(B builder) {
        ((JsonFactory) builder.streamFactory())
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_NESTING)
                        .build());
        return builder.annotationIntrospector(new Conventions())
                .addModule(new JavaTimeModule())
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .defaultPropertyInclusion(
                        JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
                .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
                .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER);
    }

    /** For what people write: anything doubtful is an error. */
    static <M extends ObjectMapper, B extends MapperBuilder<M, B>> B strict(B builder) {
        return common(builder)
                .addModule(Scalars.module())
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                        DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);
    }

    /** Lets a {@code JsonCreator} factory take its fields by its parameters' names, and a sealed type list its cases. */
    private static final class Conventions extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated type) {
            List<NamedType> listed = super.findSubtypes(type);
            return listed == null && type.getRawType().isSealed() && type.hasAnnotation(JsonTypeInfo.class)
                    ? Arrays.stream(type.getRawType().getPermittedSubclasses())
                            .map(subtype -> named(subtype, type.getAnnotation(JsonTypeInfo.class)))
                            .toList()
                    : listed;
        }

        /** Without the annotation Jackson would use the class's name, and a rename would then split a cluster. */
        private static NamedType named(Class<?> subtype, JsonTypeInfo info) {
            if (info.use() == JsonTypeInfo.Id.NAME && !subtype.isAnnotationPresent(JsonTypeName.class)) {
                throw new IllegalStateException(subtype + " needs a @JsonTypeName.");
            }
            return new NamedType(subtype);
        }

        @Override
        public @Nullable String findImplicitPropertyName(AnnotatedMember member) {
            return member instanceof AnnotatedParameter parameter
                            && parameter.getMember() instanceof Executable factory
                            && factory.isAnnotationPresent(JsonCreator.class)
                    ? factory.getParameters()[parameter.getIndex()].getName()
                    : super.findImplicitPropertyName(member);
        }
    }
}
