/** The {@code mergepool} command and its subcommands for tenants and operators. */
package io.mergepool.cli;
