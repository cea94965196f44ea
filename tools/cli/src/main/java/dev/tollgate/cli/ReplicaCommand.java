package dev.tollgate.cli;

import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.CatchUpOrder;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "replica", description = "Works on one replica's data folder, on the machine that holds it.")
final class ReplicaCommand {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Command(
            name = "backup",
            description = "Copies the folder while the replica runs. A replica can start on the copy.")
    int backup(
            @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The replica's folder.")
                    Path dataDir,
            @Option(names = "--to", required = true, paramLabel = "DIR", description = "A folder that does not exist.")
                    Path target)
            throws IOException, InterruptedException {
        DataFolder data = DataFolder.existing(dataDir);
        boolean runs = data.isClaimed();
        if (runs) {
            CatchUpOrder.give(data, PATIENCE);
        }
        if (runs || Files.isWritable(dataDir)) {
            Backup.take(data, target);
        } else {
            Backup.takeReadOnly(data, target);
        }
        System.out.println("Saved " + dataDir + " as " + target + "."
                + (runs
                        ? ""
                        : " Its replica is not running, so the copy lacks whatever was decided since it stopped."));
        return 0;
    }

    @Command(name = "override", description = "Makes a running replica stop waiting for others that are gone for good.")
    int override(
            @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The replica's folder.")
                    Path dataDir,
            @Option(
                            names = "--accept-data-loss",
                            required = true,
                            description =
                                    "If this disk is old, decisions that only the missing replicas hold are lost.")
                    boolean accepted)
            throws IOException, InterruptedException {
        if (!accepted) {
            throw new IOException("An override needs --accept-data-loss. Nothing was changed.");
        }
        OperatorOverride.order(DataFolder.existing(dataDir), PATIENCE);
        System.out.println("The replica goes on with the others that it can reach.");
        return 0;
    }
}
