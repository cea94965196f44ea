import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.tools.ToolProvider;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;

/**
 * An ordinary Spark application. Each line of input is JSON with SQL, with the body of a Java method, or with neither to
 * count the executors. It gets a line of output, with the rows or the error.
 */
public class Shell {
    private static final ObjectMapper JSON = new ObjectMapper();

    public static void main(String[] none) throws Exception {
        PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        System.setOut(System.err);
        SparkSession spark = SparkSession.builder().appName("shell").getOrCreate();
        spark.sparkContext().setLogLevel("WARN");
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = lines.readLine()) != null; ) {
            out.println(JSON.writeValueAsString(answer(spark, JSON.readTree(line))));
        }
        System.exit(0);
    }

    private static Map<String, Object> answer(SparkSession spark, JsonNode request) {
        try {
            Object result;
            if (request.has("sql")) {
                result = spark.sql(request.get("sql").asText());
            } else if (request.has("java")) {
                Class<?> code = compiled(request.get("java").asText());
                result = code.getMethod("run", SparkSession.class).invoke(null, spark);
            } else {
                result = spark.sparkContext().getExecutorIds().size();
            }
            List<?> rows = result instanceof Dataset<?> table ? table.collectAsList() : List.of(result);
            return Map.of("rows", rows.stream().map(String::valueOf).toList());
        } catch (Throwable fault) {
            Throwable cause = fault instanceof InvocationTargetException ? fault.getCause() : fault;
            cause.printStackTrace();
            return Map.of("error", cause.toString());
        }
    }

    /** Into a folder that the executors have on their class path. */
    private static Class<?> compiled(String body) throws Exception {
        String name = "S" + UUID.randomUUID().toString().replace("-", "");
        String folder = System.getProperty("shell.classes");
        String text = "import org.apache.spark.sql.*; import static org.apache.spark.sql.functions.*;"
                + " public class %s { public static Object run(SparkSession spark) throws Exception { %s } }";
        Path source = Files.writeString(Path.of(folder, name + ".java"), text.formatted(name, body));
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        String[] arguments = {"-proc:none", "-nowarn", "-d", folder, source.toString()};
        if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments) != 0) {
            throw new IllegalArgumentException("It does not compile: " + errors);
        }
        return Class.forName(name);
    }
}
