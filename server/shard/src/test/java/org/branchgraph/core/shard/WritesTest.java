package org.branchgraph.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.junit.jupiter.api.Test;

class WritesTest {
  private static final int LAYER = 7;
  private static final long STAMP = 123_456;
  private static final CommitId ID = CommitId.newBuilder().setClient(-5).setSequence(9).build();

  @Test
  void packedRecordsAreStoredAsTheirVersionsWouldBe() {
    for (int seed = 0; seed < 200; seed++) {
      List<Version> versions = versions(new Random(seed));
      Commit commit = Writes.commitOf(request(versions), STAMP, List.of());
      commit = Protos.parseShared(Commit.parser(), commit.toByteString());

      PageCursor record = PageCursor.of(commit.getRecords());
      for (Version version : versions) {
        assertThat(record.storedKey(LAYER, STAMP))
            .isEqualTo(Keys.stored(LAYER, version.getKey(), STAMP));
        assertThat(StoredValues.of(record)).isEqualTo(StoredValues.of(version));
        record.next();
      }
      assertThat(record.valid()).isFalse();
      assertThat(commit.getContentsList())
          .isEqualTo(
              versions.stream()
                  .filter(each -> !each.getContent().isEmpty())
                  .map(each -> each.toBuilder().clearValue().build())
                  .toList());
    }
  }

  @Test
  void whatAnEarlierReleaseLoggedAppliesAlike() {
    for (int seed = 0; seed < 200; seed++) {
      List<Version> versions = versions(new Random(seed));
      Commit expected = Writes.commitOf(request(versions), STAMP, List.of());
      CommitRequest prepared = shell().addAllUnpackedWrites(versions).build();
      Commit.Builder logged = Commit.newBuilder().setLayer(LAYER).setStamp(STAMP);
      logged.setUnpackedId(ID).addAllUnpackedWrites(versions);

      assertThat(Writes.commitOf(prepared, STAMP, List.of())).isEqualTo(expected);
      Commit.Builder upgraded = Writes.upgraded(logged.build()).toBuilder();
      assertThat(upgraded.clearUnpackedId().clearUnpackedWrites().build()).isEqualTo(expected);
      assertThat(ReadWriteSet.of(prepared).positions().toArray())
          .isEqualTo(ReadWriteSet.of(request(versions)).positions().toArray());
    }
  }

  @Test
  void aFootprintClashesWithExactlyThePartsThatItWrites() {
    for (int seed = 0; seed < 200; seed++) {
      List<Version> versions = versions(new Random(seed));
      ReadWriteSet written = ReadWriteSet.of(request(versions));
      Map<Long, List<Part>> model = new TreeMap<>();
      for (Version each : versions) {
        model
            .computeIfAbsent(Keys.position(LAYER, each.getKey()), unused -> new ArrayList<>())
            .add(Keys.part(each.getKey()));
      }

      assertThat(written.positions().boxed().toList()).containsExactlyElementsOf(model.keySet());
      for (int entity = 0; entity < 12; entity++) {
        long position = Keys.position(LAYER, Keys.header("e" + entity));
        List<Part> parts = model.getOrDefault(position, List.of());
        assertThat(written.propBytesAt(position) > 0).isEqualTo(parts.contains(Part.PROP));
        assertThat(written.has(position + Spans.HASHES)).isFalse();
        for (Part part : Part.values()) {
          ReadWriteSet read =
              ReadWriteSet.ofReads(LAYER, List.of(Spans.entity("e" + entity, part, part)));
          assertThat(read.readsWritesOf(written, position)).isEqualTo(parts.contains(part));
        }
      }
    }
  }

  private static CommitRequest.Builder shell() {
    return CommitRequest.newBuilder().setLayer(LAYER).setId(ID);
  }

  private static CommitRequest request(List<Version> versions) {
    return Writes.pack(versions, shell()).build();
  }

  private static List<Version> versions(Random random) {
    List<Version> versions = new ArrayList<>();
    for (int count = random.nextInt(20); count > 0; count--) {
      String id = "e" + random.nextInt(10);
      ByteString key =
          Keys.of(id, Part.values()[random.nextInt(Part.values().length)], "ü" + count);
      ByteString bytes = ByteString.copyFromUtf8("x".repeat(random.nextInt(3) * 100));
      versions.add(
          switch (random.nextInt(4)) {
            case 0 -> Records.of(key, bytes);
            case 1 -> Records.tombstone(key);
            case 2 -> Records.tombstone(key).toBuilder().setRemains(bytes).build();
            default -> Records.content(id, bytes);
          });
    }
    return versions;
  }
}
