package org.branchgraph.pump;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.LoadRows;
import org.junit.jupiter.api.Test;

class LoadSpoolTest {
  private static final int RUN_BYTES = 10_000;
  private static final int BLOCK_BYTES = 64 << 10;

  @Test
  void slicesHaveTheSameRowsInAnyOrderAndEachRowOnce() throws InvalidProtocolBufferException {
    List<Message> rows = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      ByteString content = ByteString.copyFrom(new byte[i % 5000 == 0 ? BLOCK_BYTES : i % 50]);
      rows.add(Entity.newBuilder().setId("e" + i).setContent(content).build());
      rows.add(Link.newBuilder().setSource("e" + i).setTarget("hub").build());
    }
    List<Set<String>> slices = slicesOf(rows);
    Collections.shuffle(rows, new Random(1));

    assertThat(slices.size()).isGreaterThan(2);
    assertThat(slicesOf(rows).equals(slices)).isTrue();
    assertThat(slices.stream().mapToInt(Set::size).sum()).isEqualTo(60_000);
    assertThat(slices.stream().flatMap(Set::stream).distinct().count()).isEqualTo(60_000);
  }

  /** Also checks that a hub's range is cut into calls like the others. */
  private static List<Set<String>> slicesOf(List<Message> rows)
      throws InvalidProtocolBufferException {
    var spool = new LoadSpool(new LoadSpool.InMemory(), RUN_BYTES);
    for (Message row : rows) {
      if (row instanceof Entity entity) {
        spool.add(entity);
      } else {
        spool.add((Link) row);
      }
    }
    List<Set<String>> slices = new ArrayList<>();
    for (int slice = 0; slice < spool.slices(); slice++) {
      List<String> names = new ArrayList<>();
      LoadSpool.Runs runs = spool.new Runs(slice);
      for (ByteString run = runs.take(); !run.isEmpty(); run = runs.take()) {
        assertThat(run.size()).isLessThan(2 * RUN_BYTES + BLOCK_BYTES);
        LoadRows call = LoadRows.parseFrom(run);
        call.getEntitiesList().forEach(each -> names.add(each.getId()));
        call.getOutgoingList().forEach(each -> names.add("from " + each.getSource()));
        call.getIncomingList().forEach(each -> names.add("at hub " + each.getSource()));
      }
      slices.add(new HashSet<>(names));
      assertThat(slices.get(slice)).hasSameSizeAs(names);
    }
    return slices;
  }
}
