package dev.tollgate.testbed.commands;

import dev.tollgate.testbed.wan.WanProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "emulator", hidden = true, description = "Runs the emulated WAN. 'up' starts it.")
@SuppressWarnings("NullAway.Init")
final class EmulatorCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE")
    private Path config;

    @Override
    public Integer call() throws IOException, InterruptedException {
        WanProcess.start(config);
        Thread.currentThread().join();
        return 0;
    }
}
