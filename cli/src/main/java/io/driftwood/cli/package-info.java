/** The {@code driftwood} command: a class for each subcommand, all listed in {@link io.driftwood.cli.Main}. */
package io.driftwood.cli;
