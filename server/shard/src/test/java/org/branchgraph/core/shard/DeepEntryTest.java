package org.branchgraph.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import org.branchgraph.core.net.Protos;
import org.junit.jupiter.api.Test;

class DeepEntryTest {
  @Test
  void aLogWithTheDeepestConditionThatAnEarlierReleaseTookCanBeReplayed() {
    var nested = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 96; depth++) {
      var group = UnknownFieldSet.Field.newBuilder().addGroup(nested).build();
      nested = UnknownFieldSet.newBuilder().addField(100, group).build();
    }
    Entry.Builder entry = Entry.newBuilder();
    CommitRequest.Builder request =
        entry.addCommandsBuilder().getPrepareBuilder().getRequestBuilder();
    request.addOperationsBuilder().addConditionsBuilder().setUnknownFields(nested);
    byte[] logged = entry.build().toByteArray();

    assertThat(Protos.parseShared(Entry.parser(), ByteString.copyFrom(logged)))
        .isEqualTo(entry.build());
    assertThat(Protos.parse(Entry.parser(), logged)).isEqualTo(entry.build());
  }
}
