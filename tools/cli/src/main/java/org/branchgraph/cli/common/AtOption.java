package org.branchgraph.cli.common;

import org.branchgraph.client.Branch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that read one snapshot. */
public final class AtOption {
  @Option(
      names = "--at",
      paramLabel = "STAMP",
      description = "A stamp, a tag, or an ISO 8601 time with a zone. Default: now.")
  private @Nullable String when;

  public boolean isGiven() {
    return when != null;
  }

  /** For calls that take 0 as now. */
  public long givenOn(Branch branch) {
    return when == null ? 0 : branch.stampOf(when);
  }

  public long stampOn(Branch branch) {
    return when == null ? branch.latestStamp() : branch.stampOf(when);
  }
}
