package org.branchgraph.bench;

import static java.lang.Integer.parseInt;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.LinkChange;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Snapshot;
import org.branchgraph.bench.Acknowledged.Kind;
import org.branchgraph.bench.Scenario.CrossLink;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Remote;
import org.branchgraph.pump.Workers;

/** Counts the edits that each branch holds, by its diff, against those that were acknowledged. */
final class StoredEdits {
  private static final int WIDTH = 16;
  private static final int PAGES_AT_ONCE = 64;
  private static final int SOURCES_PER_READ = 64;

  private final Basin basin;
  private final Acknowledged expected;
  private final Acknowledged stored = new Acknowledged();
  private long props;

  private StoredEdits(Basin basin, Acknowledged expected) {
    this.basin = basin;
    this.expected = expected;
  }

  /** An earlier run removed links from main. To remove one of those again changes nothing. */
  static void discountLinksGoneBefore(Scenarios scenarios) {
    List<String> sources =
        scenarios.all().stream()
            .flatMap(scenario -> scenario.removals().stream())
            .map(link -> Basin.id(link.source()))
            .distinct()
            .toList();
    Set<CrossLink> present = ConcurrentHashMap.newKeySet();
    Tasks.forEach(
        Lists.partition(sources, SOURCES_PER_READ),
        WIDTH,
        ids ->
            Patience.read(scenarios.base(), tx -> tx.getLinked(ids, false)).stream()
                .flatMap(source -> source.orElseThrow().links().stream())
                .filter(link -> link.type().equals(Basin.CROSS_LINK))
                .map(link -> new CrossLink(Basin.number(link.source()), parseInt(link.key())))
                .forEach(present::add));
    for (Scenario scenario : scenarios.all()) {
      long gone = scenario.removals().stream().filter(link -> !present.contains(link)).count();
      scenario.acknowledged().add(Kind.REMOVED_LINKS, -gone);
    }
  }

  /** Each process checks some branches for all. Returns how many edits this one found. */
  static long check(Basin basin, Scenarios scenarios, Team team, Findings findings) {
    LongAdder found = new LongAdder();
    Branch base = scenarios.base();
    Inspector inspector = sharedInspector(base.database());
    Tasks.forEach(
        List.copyOf(share(scenarios, team).entrySet()),
        WIDTH,
        each -> {
          Branch branch = scenarios.all().get(each.getKey()).branch();
          StoredEdits count =
              Patience.get(
                  () -> {
                    var fresh = new StoredEdits(basin, each.getValue());
                    inspector.diff(
                        latest(inspector, base), latest(inspector, branch), fresh::count);
                    return fresh;
                  });
          found.add(count.judge(branch, findings));
        });
    return found.sum();
  }

  /** The diffs share their turns, so the largest has them all once the others have ended. */
  private static Inspector sharedInspector(Database database) {
    var turns = new Semaphore(PAGES_AT_ONCE, true);
    Remote inTurn =
        new Remote() {
          @Override
          public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            turns.acquireUninterruptibly();
            try {
              return database.call(method, request, timeout);
            } finally {
              turns.release();
            }
          }
        };
    return new Inspector(inTurn, Workers.threads(PAGES_AT_ONCE));
  }

  private static Snapshot latest(Inspector inspector, Branch branch) {
    return inspector.snapshots(List.of(branch.name()), 0).getFirst().getSnapshot();
  }

  /** What all processes have had acknowledged on the branches that fall to this one. */
  private static Map<Integer, Acknowledged> share(Scenarios scenarios, Team team) {
    List<ByteString.Output> parts =
        Stream.generate(ByteString::newOutput).limit(team.size()).toList();
    Map<Integer, Acknowledged> mine = new TreeMap<>();
    try {
      for (int i = 0; i < scenarios.all().size(); i++) {
        var out = new DataOutputStream(parts.get(scenarios.checkerOf(i, parts.size())));
        out.writeInt(i);
        scenarios.all().get(i).acknowledged().writeTo(out);
      }
      List<ByteString> messages = parts.stream().map(ByteString.Output::toByteString).toList();
      for (ByteString message : team.exchange("acknowledged", messages)) {
        for (var in = new DataInputStream(message.newInput()); in.available() > 0; ) {
          mine.computeIfAbsent(in.readInt(), unused -> new Acknowledged()).mergeFrom(in);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return mine;
  }

  /** Leaves out what the collector removes, and what other programs add beside the basin. */
  private void count(DiffPage page) {
    for (LinkChange link : page.getLinksList()) {
      if (!link.hasBefore()) {
        boolean fromBasin = Basin.number(link.getAfter().getSource()) != Basin.ROOT;
        stored.add(Kind.ADDED_LINKS, fromBasin ? 1 : 0);
      } else if (!link.hasAfter() && basin.isLive(link.getBefore().getSource())) {
        stored.add(Kind.REMOVED_LINKS, 1);
      }
    }
    for (EntityChange entity : page.getEntitiesList()) {
      if (!entity.hasBefore()) {
        boolean isReach = entity.getAfter().getType().equals(Basin.ENTITY_TYPE);
        stored.add(Kind.CREATED_ENTITIES, isReach ? 1 : 0);
      } else if (basin.isLive(entity.getId())) {
        entity.getAfter().getPropsList().forEach(prop -> count(entity.getId(), prop));
      }
    }
  }

  private void count(String id, Prop prop) {
    int measure = List.of(basin.measures()).indexOf(prop.getName());
    if (expected.isLastSet(Basin.number(id), measure, prop.getValue().getInteger())) {
      props++;
    }
  }

  private long judge(Branch branch, Findings findings) {
    long found = props;
    if (props != expected.propsSet()) {
      findings.add(
          "%s holds the last acknowledged value of %s props of %s"
              .formatted(branch, props, expected.propsSet()));
    }
    for (Kind kind : Kind.values()) {
      found += stored.count(kind);
      if (stored.count(kind) != expected.count(kind)) {
        String name = kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        findings.add(
            "%s holds %s %s, but %s were acknowledged"
                .formatted(branch, stored.count(kind), name, expected.count(kind)));
      }
    }
    return found;
  }
}
