package dev.tollgate.spark.plan;

import java.util.ArrayList;
import java.util.List;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/** Between Scala's collections and Java's. */
public final class Scala {
    private Scala() {}

    public static <T> List<T> list(scala.collection.Seq<T> seq) {
        return CollectionConverters.asJava(seq);
    }

    public static <T> Seq<T> seq(List<? extends T> list) {
        return CollectionConverters.asScala(new ArrayList<T>(list)).toList();
    }

    public static <T> ClassTag<T> tag(Class<T> type) {
        return ClassTag.apply(type);
    }
}
