package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/**
 * Builds what a later release might be: this one with a cluster version 6, which adds a kind of log
 * entry. Nodes that take {@link #jvmOption} run whichever build was chosen when they start.
 */
final class NextRelease {
  static final String NAME = "9.9.9";
  static final String APPLIED = "Applied the entry of version 6";

  private static final Path SERVER = Path.of("../../server");
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private final Path dir;

  NextRelease(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
    String[] arguments = {
      "-proc:none",
      "-cp",
      CLASS_PATH,
      "-d",
      dir.toString(),
      patched("model", "catalog/ClusterVersion", "(RELEASE, 1, 5)", "(\"" + NAME + "\", 1, 6)"),
      patched(
          "cluster",
          "cluster/Upgrades",
          "tellShards(deadline);",
          """
          tellShards(deadline);
          var field = com.google.protobuf.UnknownFieldSet.newBuilder().mergeVarintField(999, 1);
          var novelty = org.branchgraph.core.shard.AdminCommand.newBuilder().setUnknownFields(field.build()).build();
          for (var shard : catalog.view().shards()) {
            router.leaderCall(shard.getId(), org.branchgraph.core.shard.ShardCalls.ADMIN_COMMAND, novelty, deadline);
          }
          """),
      patched(
          "shard",
          "shard/leader/ShardLeader",
          "throw UNAVAILABLE.because(\"this node does not know that command\")",
          "log(adminCommand.toBuilder())"),
      patched(
          "shard",
          "shard/state/ShardState",
          "switch (adminCommand.getKindCase()) {",
          """
          if (adminCommand.getUnknownFields().hasField(999) && next.getVersion() >= 6) {
            System.err.println("%s");
            return;
          }
          switch (adminCommand.getKindCase()) {
          """
              .formatted(APPLIED))
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    choose(false);
  }

  String jvmOption() {
    return "@" + dir.resolve("options");
  }

  void choose(boolean next) throws IOException {
    String first = next ? dir + ":" : "";
    Files.writeString(dir.resolve("options"), "-cp \"" + first + CLASS_PATH + "\"");
  }

  private String patched(String module, String name, String old, String replacement)
      throws IOException {
    Path source = SERVER.resolve(module, "src/main/java/org/branchgraph/core", name + ".java");
    String text = Files.readString(source);
    assertThat(text).as("%s", source).containsOnlyOnce(old);
    return Files.writeString(dir.resolve(source.getFileName()), text.replace(old, replacement))
        .toString();
  }
}
