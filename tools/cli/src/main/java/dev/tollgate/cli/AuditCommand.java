package dev.tollgate.cli;

import dev.tollgate.audit.Audit;
import dev.tollgate.audit.AuditReport;
import dev.tollgate.audit.Outage;
import dev.tollgate.audit.RecordFile;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.LiveHistory;
import dev.tollgate.console.OutageList;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "audit", description = "Checks the four promises against clients' records and the cells' histories.")
final class AuditCommand extends ClientCommand {
    @Parameters(paramLabel = "RECORD", description = "Files from load --record. With none, only the histories count.")
    List<Path> records = new ArrayList<>();

    @Option(
            names = "--clock-skew-ms",
            paramLabel = "MS",
            description = "How closely the records' clocks agree. Without it, their times are not compared.")
    @Nullable
    Long skewMs;

    @Mixin
    private final OutageList outages = new OutageList();

    @Option(names = "--json", description = "Prints the result as JSON.")
    boolean json;

    AuditCommand() {
        super(30);
    }

    @Override
    protected int execute() throws IOException {
        if (skewMs != null && (skewMs < 0 || skewMs > 86_400_000)) {
            throw new InvalidInputException("--clock-skew-ms", "must be from 0 to 86,400,000.");
        }
        List<Outage> down = outages.read();
        try (TollgateClient client = connect();
                Audit audit = new Audit(skewMs == null ? null : Duration.ofMillis(skewMs))) {
            for (Path record : records) {
                err().line("Reading " + record + "...");
                RecordFile.read(record, audit.recorder(record.toString()));
            }
            err().line("Reading the histories...");
            AuditReport report = audit.finish(new LiveHistory(client), down);
            print(json, report, report.lines());
            return report.passed() ? 0 : 1;
        }
    }
}
