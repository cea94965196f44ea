package dev.tollgate.cli;

import dev.tollgate.testbed.cluster.Lifetime;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The list of subcommands. Each subcommand is a thin class over the module that does the work. */
@Command(
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            RestartCommand.class,
            ReplicaCommand.class,
            WanCommand.class,
            EmulatorCommand.class,
            ConfigureCommand.class,
            ReplayCommand.class,
            WhatIfCommand.class,
            AdviseCommand.class,
            HistoryCommand.class,
            SimulateCommand.class,
            RunCommand.class,
            SubmitCommand.class,
            ExplainCommand.class,
            StatusCommand.class,
            QueriesCommand.class,
            ActivityCommand.class,
            CancelCommand.class,
            TopologyCommand.class,
            CellCommand.class,
            FenceCommand.class,
            LoadCommand.class,
            BenchCommand.class,
            AuditCommand.class,
            FaultsCommand.class,
            WorkloadCommand.class,
            BoundCommand.class,
            NodeCommand.class,
            TokenCommand.class,
            ImportCommand.class,
            KubernetesCommand.class,
            TrinoRouterCommand.class,
            TrinoRulesCommand.class,
            UsageCommand.class,
            HelpCommand.class,
        })
public final class Tollgate {
    private Tollgate() {}

    public static void main(String[] args) {
        Lifetime.followParent();
        try {
            System.exit(
                    args.length == 0
                            ? commandLine().execute("--help")
                            : commandLineFor(args[0]).execute(args));
        } catch (OutOfMemoryError full) {
            System.exit(Failures.ofMemory(full));
        }
    }

    static CommandLine commandLine() {
        return commandLineFor("help");
    }

    /** Reading every subcommand's options is slow, and a cluster starts dozens of processes. */
    private static CommandLine commandLineFor(String name) {
        List<Class<?>> all = List.of(Tollgate.class.getAnnotation(Command.class).subcommands());
        List<Class<?>> named = all.stream()
                .filter(type -> type != HelpCommand.class
                        && type.getAnnotation(Command.class).name().equals(name))
                .toList();
        CommandLine root = new CommandLine(new Root());
        (named.isEmpty() ? all : named).forEach(type -> root.addSubcommand(new CommandLine(type)));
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
