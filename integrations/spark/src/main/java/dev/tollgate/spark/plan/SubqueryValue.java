package dev.tollgate.spark.plan;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * Stands for a scalar subquery that has run. Like that, it is not foldable: Spark compiles a constant pattern or format
 * before it reads a row, and so would fail on a bad one that no row reaches.
 */
public final class SubqueryValue extends Expression implements Serializable {
    private static final long serialVersionUID = 1;

    final Literal literal;

    public SubqueryValue(Literal literal) {
        this.literal = literal;
    }

    @Override
    public DataType dataType() {
        return literal.dataType();
    }

    @Override
    public boolean nullable() {
        return true;
    }

    @Override
    public @Nullable Object eval(InternalRow row) {
        return literal.value();
    }

    @Override
    public ExprCode doGenCode(CodegenContext context, ExprCode result) {
        return literal.doGenCode(context, result);
    }

    @Override
    public Seq<Expression> children() {
        return Scala.seq(List.of());
    }

    @Override
    public Expression withNewChildrenInternal(IndexedSeq<Expression> none) {
        return this;
    }

    @Override
    public int productArity() {
        return 1;
    }

    @Override
    public Object productElement(int index) {
        return literal;
    }

    @Override
    public boolean canEqual(Object other) {
        return other instanceof SubqueryValue;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SubqueryValue value && literal.equals(value.literal);
    }

    @Override
    public int hashCode() {
        return literal.hashCode();
    }

    @Override
    public String toString() {
        return literal.toString();
    }
}
