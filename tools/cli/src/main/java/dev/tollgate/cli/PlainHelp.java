package dev.tollgate.cli;

import java.util.Arrays;
import picocli.CommandLine.Help;
import picocli.CommandLine.Help.Ansi.Text;
import picocli.CommandLine.Model.CommandSpec;

/** Help that shows a default only where there is one. picocli would print an empty path or list too. */
final class PlainHelp extends Help {
    PlainHelp(CommandSpec command, ColorScheme colors) {
        super(command, colors);
    }

    @Override
    public IOptionRenderer createDefaultOptionRenderer() {
        IOptionRenderer usual = super.createDefaultOptionRenderer();
        return (option, labels, colors) -> withoutEmptyDefault(usual.render(option, labels, colors));
    }

    @Override
    public IParameterRenderer createDefaultParameterRenderer() {
        IParameterRenderer usual = super.createDefaultParameterRenderer();
        return (parameter, labels, colors) -> withoutEmptyDefault(usual.render(parameter, labels, colors));
    }

    private static Text[][] withoutEmptyDefault(Text[][] rows) {
        return Arrays.stream(rows)
                .filter(row -> !row[row.length - 1].plainString().strip().matches("Default:( \\[])?"))
                .toArray(Text[][]::new);
    }
}
