import org.apache.spark.api.java.function.ForeachFunction;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A Spark batch job. Arguments: bootstrap servers, topic. It prints the lines that ClientProgram.java describes. */
public final class SparkJob {
    public static void main(String[] arguments) {
        SparkSession session = SparkSession.builder()
                .master("local[8]")
                .config("spark.ui.enabled", "false")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.driver.bindAddress", "127.0.0.1")
                .getOrCreate();
        session.read()
                .format("kafka")
                .option("kafka.bootstrap.servers", arguments[0])
                .option("subscribe", arguments[1])
                .load()
                .selectExpr("partition", "offset", "unix_millis(timestamp)", "string(key)", "string(value)")
                .foreach((ForeachFunction<Row>) row -> System.out.println(row.mkString(" ")));
        session.stop();
    }
}
