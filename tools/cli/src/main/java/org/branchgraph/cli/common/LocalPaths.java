package org.branchgraph.cli.common;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;

/** Guards every option and parameter that names a file or a folder. */
public final class LocalPaths {
  /** Taken for a path, {@code s3://lab/backups} would be a local folder named {@code s3:}. */
  private static final Pattern URL = Pattern.compile("\\p{Alpha}[\\p{Alnum}+.-]*://");

  private LocalPaths() {}

  public static void refuseUrls(CommandLine command) {
    for (ArgSpec argument : command.getParseResult().matchedArgs()) {
      for (String text : argument.originalStringValues()) {
        if (List.of(argument.auxiliaryTypes()).contains(Path.class)
            && URL.matcher(text).lookingAt()) {
          throw new CommandLine.ParameterException(
              command,
              "'%s' is a URL; give the path of a file or folder on this machine%s"
                  .formatted(
                      text,
                      command.getCommandSpec().findOption("--repo") == null
                          ? ""
                          : ", or use --repo"));
        }
      }
    }
  }
}
