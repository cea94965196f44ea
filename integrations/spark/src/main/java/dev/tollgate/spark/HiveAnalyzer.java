package dev.tollgate.spark;

import java.lang.reflect.Field;
import java.util.function.Consumer;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.CtField;
import javassist.LoaderClassPath;
import javassist.NotFoundException;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.analysis.resolver.ResolverGuard;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.internal.StaticSQLConf;
import scala.Function1;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * With Hive's catalog, Spark 4.0.1 drops the rules that come before resolution, and with them every check that precedes a read.
 *
 * <p>No hook sees a new analyzer before its first statement. So the small class that starts each analysis is loaded here, with a
 * call added that puts the rules back. They travel among the analyzer's check rules, which Spark keeps.
 */
final class HiveAnalyzer {
    private static final String STARTER = "org.apache.spark.sql.catalyst.analysis.resolver.HybridAnalyzer";

    /** A field, since Spark's class loader may not see the extension's classes. */
    private static final String HOOK = "beforeAnalysis";

    private record Dropped(Seq<Rule<LogicalPlan>> rules) implements Function1<LogicalPlan, BoxedUnit> {
        @Override
        public BoxedUnit apply(LogicalPlan plan) {
            return BoxedUnit.UNIT;
        }
    }

    private HiveAnalyzer() {}

    static void addTo(SparkSessionExtensions extensions) {
        extensions.injectCheckRule(session -> {
            if (!session.conf()
                    .get(StaticSQLConf.CATALOG_IMPLEMENTATION().key())
                    .equals("hive")) {
                return plan -> BoxedUnit.UNIT;
            }
            try {
                hook().set(null, (Consumer<Analyzer>) HiveAnalyzer::mend);
            } catch (ReflectiveOperationException | NotFoundException | CannotCompileException fault) {
                throw new PlacementException(
                        "Tollgate cannot check a session with Hive's catalog after another kind has run a statement."
                                + " Start this one first.",
                        fault);
            }
            return new Dropped(extensions.buildHintResolutionRules(session));
        });
    }

    private static synchronized void mend(Analyzer analyzer) {
        if (analyzer.hintResolutionRules().nonEmpty()) {
            return;
        }
        analyzer.extendedCheckRules().foreach(check -> {
            if (check instanceof Dropped dropped) {
                Failable.run(() -> FieldUtils.getDeclaredField(Analyzer.class, "hintResolutionRules", true)
                        .set(analyzer, dropped.rules()));
            }
            return BoxedUnit.UNIT;
        });
    }

    private static synchronized Field hook()
            throws ReflectiveOperationException, NotFoundException, CannotCompileException {
        ClassLoader loader = Analyzer.class.getClassLoader();
        ClassPool classes = new ClassPool();
        classes.appendClassPath(new LoaderClassPath(loader));
        CtClass starter = classes.get(STARTER);
        starter.addField(CtField.make("public static volatile java.util.function.Consumer " + HOOK + ";", starter));
        starter.getDeclaredConstructors()[0].insertAfter("if (" + HOOK + " != null) " + HOOK + ".accept($1);");
        try {
            return starter.toClass(ResolverGuard.class).getField(HOOK);
        } catch (LinkageError loaded) {
            // It has the field if an earlier session of this process loaded it here.
            return Class.forName(STARTER, false, loader).getField(HOOK);
        }
    }
}
