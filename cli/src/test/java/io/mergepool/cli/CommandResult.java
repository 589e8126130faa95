package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The outcome of a mergepool command that ran in the test's process. */
record CommandResult(int exitCode, String output, String errors) {
    static CommandResult runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = Main.runCommand(new PrintWriter(output), new PrintWriter(errors), arguments);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    /** Asserts success and returns standard output. */
    String requireOutput() {
        assertThat(exitCode)
                .as("exit code, with errors=%s, output=%s", errors, output)
                .isZero();
        return output;
    }

    /** Asserts a failure with a one-line cause and returns that line. */
    String requireError() {
        assertThat(exitCode).as("exit code, with output: %s", output).isNotZero();
        assertThat(errors).hasLineCount(1).startsWith("mergepool: ");
        return errors;
    }
}
