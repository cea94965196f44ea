package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.ActivityView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "activity",
        description = "Shows the last day: what failed and when, and each tenant's use and refusals.")
final class ActivityCommand extends ClientCommand {
    @Option(names = "--json", description = "Prints it all, with the figures of every 5 minutes, as a line of JSON.")
    boolean json;

    @Override
    protected int execute() throws IOException {
        ActivityView day;
        try (TollgateClient client = connect()) {
            day = await(client.request("GET", "/v1/activity", null, ActivityView.class));
        }
        Instant since = day.recordedSince().isAfter(day.from()) ? day.recordedSince() : day.from();
        List<String> lines = new ArrayList<>(List.of("Since %s: %,d admitted, %,d refused, %,d incidents."
                .formatted(
                        Wording.time(since),
                        LongStream.of(day.admitted()).sum(),
                        LongStream.of(day.refused()).sum(),
                        day.incidents().size())));
        lines.addAll(incidents(day.incidents()));
        lines.addAll(tenants(day.tenants()));
        print(json, day, lines);
        day.missingCells().forEach(cell -> complain("The cell " + cell + " did not answer, so its part is left out."));
        return day.missingCells().isEmpty() ? 0 : 1;
    }

    private static List<String> incidents(List<ActivityView.Incident> incidents) {
        TextTable table = new TextTable("BEGAN", "LASTED>", "INCIDENT", "SEEN BY");
        for (ActivityView.Incident incident : incidents) {
            table.row(
                    Wording.time(incident.start()),
                    incident.end() == null
                            ? "GOES ON"
                            : Wording.duration(Duration.between(incident.start(), incident.end())
                                            .toMillis()
                                    / 1e3),
                    incident.message(),
                    String.join(", ", incident.seenBy()));
            if (incident.beganAs() != null) {
                table.row("", "at first", incident.beganAs(), "");
            }
        }
        return table.lines();
    }

    /** What counts against a limit is for {@code topology show} to say: a new one counts only later admissions. */
    private static List<String> tenants(List<ActivityView.TenantUse> tenants) {
        TextTable table = new TextTable(
                "TENANT", "RUNNING>", "CORES NOW>", "BUSIEST 5 MIN>", "GBIT/S NOW>", "ADMITTED>", "BILL>", "REFUSED");
        for (ActivityView.TenantUse use : tenants) {
            table.row(
                    use.tenant(),
                    "%,d".formatted(use.running()),
                    Wording.number(use.millicores() / 1e3),
                    LongStream.of(use.meanMillicores())
                            .boxed()
                            .max(Long::compare)
                            .map(most -> Wording.number(most / 1e3))
                            .orElse("-"),
                    Wording.number(use.kbps() / 1e6),
                    "%,d".formatted(use.admitted()),
                    "$" + Wording.number(use.usd()),
                    use.refused().entrySet().stream()
                            .map(reason -> "%,d %s".formatted(reason.getValue(), reason.getKey()))
                            .collect(Collectors.joining(", ")));
        }
        return table.lines();
    }
}
