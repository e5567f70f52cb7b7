package org.branchgraph.sim.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.branchgraph.raft.wal.Folder;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.Host;
import org.junit.jupiter.api.Test;

class LogScrubTest {
  @Test
  void aMajorityWhoseLogsHaveRottedWhileTheyRanSurvivesAPowerCut() {
    Seeds.run(
        12,
        world -> {
          Group group = new Group(world);
          List<Host> founders = group.hosts.subList(0, 3);
          group.replication.setCheckpointMillisMax(Long.MAX_VALUE / 1_000_000);
          founders.forEach(Host::crash);
          group.heal(founders);
          group.demandProgress(5000);
          group.quiet = true;
          world.sleep(2000);

          // In the header, or in the first batch.
          List<String> rotten =
              founders.stream()
                  .map(host -> rot(host, newestSegment(host), world.random().nextInt(60)))
                  .toList();
          world.sleep(60_000);

          for (int i = 0; i < founders.size(); i++) {
            assertThat(founders.get(i).folder().durableNames()).doesNotContain(rotten.get(i));
          }
          founders.forEach(Host::crash);
          group.quiet = false;
          group.heal(founders);
          group.demandProgress(20_000);
        });
  }

  @Test
  void aDamagedSegmentGoesThoughItHoldsEntriesThatCannotBeCommitted() {
    Seeds.run(
        12,
        world -> {
          Group group = new Group(world);
          List<Host> founders = group.hosts.subList(0, 3);
          group.replication.setCheckpointMillisMax(Long.MAX_VALUE / 1_000_000);
          founders.forEach(Host::crash);
          group.heal(founders);
          group.demandProgress(5000);
          group.quiet = true;
          world.sleep(2000);
          Chain leader = group.leader();
          Host alone = group.hostOf(leader.self);
          group.followers().forEach(Host::crash);
          byte[] text = "never committed".getBytes(UTF_8);
          leader.lane.execute(() -> leader.log.propose(leader.term, text));
          world.sleep(2000);

          String rotten = newestSegment(alone);
          rot(alone, rotten, world.seed() % 2 == 0 ? 0 : offsetOf(text, alone, rotten));
          world.sleep(60_000);

          assertThat(alone.folder().durableNames()).doesNotContain(rotten);
          long last = group.replication.lastIndexOf(Group.ID);
          alone.crash();
          group.boot(alone);
          world.sleep(1000);
          assertThat(group.replication.lastIndexOf(Group.ID)).isEqualTo(last);
        });
  }

  @Test
  void anAppliedEntryThatRotsAfterARestartIsNotReadAgain() {
    Seeds.run(
        12,
        world -> {
          Group group = new Group(world);
          List<Host> founders = group.hosts.subList(0, 3);
          group.replication.setCheckpointMillisMax(Long.MAX_VALUE / 1_000_000);
          founders.forEach(Host::crash);
          group.heal(founders);
          group.demandProgress(5000);
          group.quiet = true;
          world.sleep(2000);
          Chain leader = group.leader();
          Host host = world.pick(founders);
          long value = world.random().nextLong();
          leader.lane.execute(() -> leader.propose(value, Long.BYTES));
          world.sleep(2000);
          String segment = newestSegment(host);
          host.crash();
          group.boot(host);
          world.sleep(5000);

          rot(host, segment, offsetOf(Longs.toByteArray(value), host, segment));
          world.sleep(90_000);

          assertThat(host.folder().durableNames()).doesNotContain(segment);
          group.quiet = false;
          group.demandProgress(20_000);
        });
  }

  private static int offsetOf(byte[] text, Host host, String segment) {
    try {
      ByteBuffer bytes = host.folder().open(segment).read(0, 1 << 20);
      return Bytes.indexOf(bytes.array(), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String newestSegment(Host host) {
    return host.folder().mount().stream()
        .filter(each -> each.endsWith(".wal"))
        .max(String::compareTo)
        .orElseThrow();
  }

  /** Flips a bit of the segment, and returns its name. */
  private static String rot(Host host, String name, int offset) {
    Folder.File file = host.folder().open(name);
    try {
      file.write(offset, ByteBuffer.wrap(new byte[] {(byte) (file.read(offset, 1).get() ^ 1)}));
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return name;
  }
}
