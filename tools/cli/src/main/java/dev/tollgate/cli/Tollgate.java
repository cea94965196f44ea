package dev.tollgate.cli;

import dev.tollgate.console.ParentProcess;
import dev.tollgate.console.Testbed;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The list of subcommands. Each subcommand is a thin class over the module that does the work. */
public final class Tollgate {
    /** Its class is looked for only when needed, so a node never loads the testbed. */
    private record Subcommand(String name, Supplier<Class<?>> type) {}

    /** In the order of the help. */
    private static final List<Subcommand> ALL = List.of(
            ofTestbed("demo"),
            ofTestbed("up"),
            ofTestbed("down"),
            ofTestbed("restart"),
            own(ReplicaCommand.class),
            ofTestbed("wan"),
            ofTestbed("emulator"),
            own(ConfigureCommand.class),
            own(ReplayCommand.class),
            own(WhatIfCommand.class),
            own(AdviseCommand.class),
            own(HistoryCommand.class),
            ofTestbed("simulate"),
            own(RunCommand.class),
            own(SubmitCommand.class),
            own(ExplainCommand.class),
            own(StatusCommand.class),
            own(QueriesCommand.class),
            own(ActivityCommand.class),
            own(CancelCommand.class),
            own(TopologyCommand.class),
            own(CellCommand.class),
            own(FenceCommand.class),
            ofTestbed("load"),
            ofTestbed("bench"),
            own(AuditCommand.class),
            ofTestbed("faults"),
            own(WorkloadCommand.class),
            own(BoundCommand.class),
            own(NodeCommand.class),
            own(TokenCommand.class),
            own(ImportCommand.class),
            own(KubernetesCommand.class),
            own(TrinoRouterCommand.class),
            own(TrinoRulesCommand.class),
            own(UsageCommand.class),
            own(HelpCommand.class));

    private Tollgate() {}

    public static void main(String[] args) {
        ParentProcess.follow();
        try {
            System.exit(
                    args.length == 0
                            ? commandLine().execute("--help")
                            : commandLineFor(args[0]).execute(RawArguments.decoded(args)));
        } catch (InvalidInputException | IOException badArguments) {
            System.err.println("tollgate: " + badArguments.getMessage());
            System.exit(CommandLine.ExitCode.USAGE);
        } catch (OutOfMemoryError full) {
            System.exit(Failures.ofMemory(full));
        }
    }

    static CommandLine commandLine() {
        return commandLineFor("help");
    }

    /** Reading every subcommand's options is slow, and a cluster starts dozens of processes. */
    private static CommandLine commandLineFor(String name) {
        List<Subcommand> named = ALL.stream()
                .filter(one -> !name.equals("help") && one.name().equals(name))
                .toList();
        CommandLine root = new CommandLine(new Root());
        (named.isEmpty() ? ALL : named)
                .forEach(one -> root.addSubcommand(new CommandLine(one.type().get())));
        return root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setHelpFactory(PlainHelp::new)
                .setExecutionStrategy(parsed -> {
                    FileArguments.check(parsed);
                    return new CommandLine.RunLast().execute(parsed);
                })
                .setExecutionExceptionHandler(Failures::ofExecution)
                .setParameterExceptionHandler(Failures::ofArguments);
    }

    private static Subcommand own(Class<?> type) {
        return new Subcommand(type.getAnnotation(Command.class).name(), () -> type);
    }

    private static Subcommand ofTestbed(String name) {
        return new Subcommand(name, () -> Testbed.load().command(name));
    }

    @Command(
            name = "tollgate",
            description = "Admits analytics queries, and places their work across distant data centers.",
            mixinStandardHelpOptions = true,
            showDefaultValues = true,
            sortOptions = false,
            usageHelpAutoWidth = true,
            versionProvider = Version.class,
            scope = ScopeType.INHERIT)
    static final class Root {}

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tollgate " + Tollgate.class.getPackage().getImplementationVersion()};
        }
    }
}
