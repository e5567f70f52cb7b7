package org.branchgraph.core.shard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.store.Batch;
import org.junit.jupiter.api.Test;

class UnknownEntryTest {
  private static final UnknownFieldSet NEW_KIND =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Test
  void aReplicaHaltsAtACommandThatItDoesNotKnow() {
    assertHalts(Command.newBuilder().setUnknownFields(NEW_KIND));
  }

  @Test
  void soItDoesAtAnAdminCommand() {
    assertHalts(
        Command.newBuilder().setAdminCommand(AdminCommand.newBuilder().setUnknownFields(NEW_KIND)));
  }

  private static void assertHalts(Command.Builder command) {
    var state = new ShardState(null, new MetaKeys(1), null, ClusterVersion.SPOKEN, () -> 0);
    Entry entry = Entry.newBuilder().addCommands(command).build();
    assertThatThrownBy(() -> state.apply(1, entry, new Batch()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("later release");
  }
}
