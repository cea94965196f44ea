package dev.tollgate.cli;

import dev.tollgate.console.Terminal;
import dev.tollgate.model.InvalidInputException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Says why a command failed. Bad input exits with 2, a failure of I/O with 1, and only a bug shows a stack trace. */
final class Failures {
    private Failures() {}

    static int ofArguments(ParameterException fault, String[] args) {
        CommandLine command = fault.getCommandLine();
        report(command, fault.getMessage());
        UnmatchedArgumentException.printSuggestions(fault, command.getErr());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.USAGE;
    }

    static int ofExecution(Exception thrown, CommandLine command, ParseResult parsed) throws Exception {
        Throwable fault = unwrap(thrown);
        if (fault instanceof FileSystemException file) {
            report(command, describe(file));
            return ExitCode.USAGE;
        }
        if (fault instanceof InvalidInputException || fault instanceof FileNotFoundException) {
            report(command, fault.getMessage());
            return ExitCode.USAGE;
        }
        if (fault instanceof IOException) {
            report(command, fault.getMessage() != null ? fault.getMessage() : fault);
            return ExitCode.SOFTWARE;
        }
        throw thrown;
    }

    static int ofMemory(OutOfMemoryError full) {
        long heapMb = Runtime.getRuntime().maxMemory() >> 20;
        System.err.printf(
                "tollgate: out of memory (%s), with a heap of %d MB. Set TOLLGATE_JAVA_OPTIONS=-Xmx%dm, or more.%n",
                full.getMessage(), heapMb, 2 * heapMb);
        return ExitCode.SOFTWARE;
    }

    private static Throwable unwrap(Throwable fault) {
        boolean wrapper = fault instanceof UncheckedIOException
                || fault instanceof CompletionException
                || fault instanceof ExecutionException;
        return wrapper && fault.getCause() != null ? unwrap(fault.getCause()) : fault;
    }

    private static String describe(FileSystemException fault) {
        if (fault instanceof NoSuchFileException) {
            return fault.getFile() + ": no such file or folder";
        }
        if (fault instanceof AccessDeniedException) {
            return fault.getFile() + ": permission denied";
        }
        if (fault instanceof FileAlreadyExistsException) {
            return fault.getFile() + ": already exists";
        }
        if (fault instanceof NotDirectoryException) {
            return fault.getFile() + ": not a folder";
        }
        return String.valueOf(fault.getMessage());
    }

    private static void report(CommandLine command, @Nullable Object message) {
        (command.getCommandSpec().qualifiedName() + ": " + message)
                .lines()
                .map(Terminal::safe)
                .forEach(command.getErr()::println);
    }
}
