package dev.tollgate.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses a folder in place of a file, since the system's own error would not say which one. */
final class FileArguments {
    private static final List<String> FILE_LABELS = List.of("FILE", "QUERY_FILE", "LOG", "RECORD");

    private FileArguments() {}

    static void check(ParseResult parsed) {
        for (ArgSpec argument : parsed.matchedArgs()) {
            for (String name : argument.stringValues()) {
                if (FILE_LABELS.contains(argument.paramLabel()) && Files.isDirectory(Path.of(name))) {
                    throw new ParameterException(
                            parsed.commandSpec().commandLine(), "'" + name + "' is a folder. Name a file.");
                }
            }
        }
        parsed.subcommands().forEach(FileArguments::check);
    }
}
