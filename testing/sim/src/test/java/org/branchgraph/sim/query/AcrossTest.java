package org.branchgraph.sim.query;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.Cells;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.PropScan;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans and queries across branches agree with plain queries of each branch at the same stamps. */
class AcrossTest {
  private static final List<String> PROPS = List.of("peak", "zone", "odd");
  private static final String FACTS =
      "elementId(r) AS id, r.peak AS peak, r.zone AS zone, r.odd AS odd";

  /** What follows a projection of {@link #FACTS}, and of the branch as {@code b}. */
  private static final List<String> ENDINGS =
      List.of(
          "RETURN id, percentileCont(peak, 0.9), percentileDisc(peak, 0.3) + 0.0, count(odd)",
          "RETURN zone, sum(peak), min(peak) + 0.0, max(peak) + 0.0, count(*)",
          "WHERE peak > 20 RETURN b, zone, avg(2 * peak)",
          "RETURN toString(odd IS NULL), id, collect(b), collect(peak)",
          "RETURN count(DISTINCT id), count(DISTINCT b), sum(DISTINCT zone)",
          "RETURN count(peak), percentileCont(peak, 0.5)",
          "WITH b, count(peak) AS n RETURN max(n), count(*)",
          "RETURN DISTINCT zone, b",
          "RETURN b, id, peak ORDER BY peak, b, id SKIP 2 LIMIT 7",
          "WITH id, b, zone ORDER BY id DESC, b LIMIT 9 RETURN zone, count(b)",
          "WHERE zone = 1 RETURN b, id, odd");

  private static final List<String> STARTS =
      List.of(
          "MATCH (r:Reach)",
          "MATCH (r:Reach)",
          "MATCH (r:Gauge)",
          "MATCH (r:Reach|Lake) WHERE NOT (r)<--()");

  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.CONFLICT,
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.EXPIRED,
          ErrorCode.NOT_FOUND);

  private static final class Trial {
    final World world;
    final SimCluster cluster;
    final SimClient client;
    final int entities;
    int forks;
    int compared;

    Trial(World world, SimSpec spec, int entities) {
      this.world = world;
      this.entities = entities;
      cluster = SimCluster.start(world, spec);
      client = cluster.client().withTimeout(120_000);
      for (List<Integer> some :
          Lists.partition(IntStream.range(0, entities).boxed().toList(), 2000)) {
        client.branch("main").write(tx -> some.forEach(i -> create(tx, i)));
      }
    }

    private void create(SimTransaction tx, int number) {
      String type = number % 97 == 0 ? "Gauge" : number % 5 == 0 ? "Lake" : "Reach";
      Map<String, Object> props = props();
      props.values().removeIf(Props.NONE::equals);
      tx.create("e" + number, type, props);
      tx.keep("e" + number);
      if (number % 4 == 1 && number > 1) {
        tx.link("e" + number, "flows_to", "e1");
      }
    }

    /** Quarters, whose sums do not depend on their order. */
    private Map<String, Object> props() {
      int number = world.random().nextInt(200);
      Map<String, Object> props = new TreeMap<>();
      props.put(
          "peak",
          world.pick(List.of(number / 4.0, number / 4.0, number / 4.0, (long) number, Props.NONE)));
      props.put("zone", world.pick(List.of(0L, 1L, 2L, Props.NONE)));
      props.put(
          "odd",
          world.pick(
              List.of(
                  true,
                  "é".repeat(number),
                  List.of(1L, "x"),
                  List.of(),
                  ByteString.copyFromUtf8("b"),
                  Props.NONE)));
      props.put("unwanted", number);
      props.keySet().removeIf(_ -> world.chance(0.3));
      return props;
    }

    void change() {
      List<BranchInfo> all = client.branches();
      SimBranch branch = client.branch(world.pick(all));
      boolean isLeaf =
          !branch.name().equals("main")
              && all.stream().noneMatch(it -> it.getParentId() == branch.id());
      switch (world.random().nextInt(10)) {
        case 0, 1, 2 -> {
          if (all.size() < 9) {
            branch.fork("f" + forks++);
          }
        }
        case 3 -> {
          if (isLeaf && world.chance(0.4)) {
            client.deleteBranch(branch.name());
          } else if (isLeaf) {
            rebase(branch.name());
          }
        }
        case 4 -> client.collect(false);
        default -> branch.write(this::edit);
      }
    }

    private void rebase(String name) {
      MergeRequest.Builder request =
          MergeRequest.newBuilder()
              .setSource(name)
              .setTarget(name)
              .setRebaseAt(0)
              .setPrefer(MergeRequest.Side.SOURCE)
              .setRequestId(1 + world.random().nextInt(1 << 30));
      Merger.merge(client.remote(), request.build(), _ -> {});
    }

    private void edit(SimTransaction tx) {
      double share = world.pick(List.of(2.0 / entities, 0.05, 1.0));
      List<String> present = tx.scan().stream().map(Entity::getId).toList();
      for (String id : present) {
        if (id.equals("root") || id.equals("e1") || !world.chance(share)) {
          continue;
        }
        switch (world.random().nextInt(30)) {
          case 0 -> tx.delete(id);
          case 1 -> tx.release(id);
          case 2 -> tx.put(id, world.pick(List.of("Reach", "Lake")), Map.of(), ByteString.EMPTY);
          default -> tx.set(id, props());
        }
      }
      int number = 2 + world.random().nextInt(entities + 10);
      if (!present.contains("e" + number) && present.contains("e1")) {
        create(tx, number);
      }
    }

    private SimTransaction begin(BranchInfo branch) {
      return client
          .branch(branch)
          .begin(Begin.newBuilder().setStrong(world.chance(0.5)).setSteady(true));
    }

    private List<List<Object>> plain(BranchInfo branch, long stamp, String text) {
      SimTransaction tx = client.branch(branch).at(stamp);
      List<List<Object>> rows = tx.query(text);
      tx.rollback();
      return rows;
    }

    void compareAcross() {
      List<BranchInfo> branches = client.branches();
      String facts = world.pick(STARTS) + " WITH branch() AS b, " + FACTS + " ";
      String ending = world.pick(ENDINGS);
      Query.Builder across = Query.newBuilder().setText(facts + ending).setColumnar(true);
      branches.forEach(
          it -> across.addAcrossBuilder().setBranch(it.getId()).setGeneration(it.getGeneration()));
      List<QueryPage> pages = pages(begin(branches.getFirst()), across);

      Query.Builder twin = Query.newBuilder().addParameterNames("rows");
      List<List<Object>> all = new ArrayList<>();
      for (int i = 0; i < branches.size(); i++) {
        all.addAll(
            plain(
                branches.get(i),
                pages.getLast().getStamps(i),
                facts + "RETURN b, id, peak, zone, odd"));
      }
      encode(all, twin);
      twin.setText(
          "UNWIND $rows AS r WITH r[0] AS b, r[1] AS id, r[2] AS peak, r[3] AS zone, r[4] AS odd "
              + ending);
      SimTransaction tx = client.branch("main").weak();
      assertSame(rows(pages), tx.query(twin), across.getText());
      tx.rollback();
    }

    void compareScan() {
      BranchInfo branch = world.pick(client.branches());
      String type = world.pick(List.of("Reach", "Reach", "Gauge"));
      PropScan.Builder scan =
          PropScan.newBuilder().setType(type).setOnlyProps(true).addAllProps(PROPS);
      SimTransaction tx = begin(branch);
      List<List<Object>> whole = rows(pages(tx, Query.newBuilder().setScan(scan)));
      long stamp = tx.snapshot();
      String text = "MATCH (r:" + type + ") RETURN " + FACTS;
      assertSame(whole, plain(branch, stamp, text), text);
      Query.Builder listing = Query.newBuilder().setText(text).setColumnar(true);
      assertSame(rows(pages(client.branch(branch).at(stamp), listing)), whole, text);

      List<List<Object>> own =
          rows(
              pages(
                  client.branch(branch).at(stamp), Query.newBuilder().setScan(scan.setOwn(true))));
      Map<Object, List<Object>> before = new HashMap<>();
      if (branch.getParentId() != 0) {
        BranchInfo parent =
            client.branches().stream()
                .filter(it -> it.getId() == branch.getParentId())
                .findAny()
                .orElse(null);
        if (parent == null) {
          return;
        }
        plain(parent, branch.getForkedAt(), "MATCH (r) RETURN " + FACTS)
            .forEach(row -> before.put(row.getFirst(), row));
      }
      assertOwn(own, whole, before);
    }

    /**
     * Each cell is the branch's value or null, and it is null only if the parent had that value.
     */
    private static void assertOwn(
        List<List<Object>> own, List<List<Object>> whole, Map<Object, List<Object>> before) {
      Map<Object, List<Object>> byId = new HashMap<>(Maps.uniqueIndex(own, List::getFirst));
      List<Object> blank = Collections.nCopies(1 + PROPS.size(), Props.NONE);
      for (List<Object> row : whole) {
        List<Object> set = Objects.requireNonNullElse(byId.remove(row.getFirst()), blank);
        for (int i = 1; i < row.size(); i++) {
          Object inherited = before.getOrDefault(row.getFirst(), blank).get(i);
          boolean mayBeNull = set.get(i).equals(Props.NONE) && row.get(i).equals(inherited);
          assertThat(mayBeNull || set.get(i).equals(row.get(i))).as("%s in %s", set, row).isTrue();
        }
      }
      assertThat(byId).isEmpty();
      assertThat(own)
          .noneMatch(row -> row.subList(1, row.size()).equals(blank.subList(1, row.size())));
    }

    private void assertSame(List<List<Object>> found, List<List<Object>> expected, String text) {
      if (text.contains("LIMIT 7")) {
        assertThat(found).as(text).isEqualTo(expected);
      }
      assertThat(Multisets.difference(HashMultiset.create(found), HashMultiset.create(expected)))
          .as(text)
          .isEmpty();
      assertThat(found).as(text).hasSameSizeAs(expected);
      compared++;
    }

    /** Returns false if the work was refused, as faults and other users may make it. */
    boolean attempt(Runnable work) {
      try {
        work.run();
        return true;
      } catch (ClientError error) {
        assertThat(error.code()).as("%s", error).isIn(PASSING);
        return false;
      }
    }
  }

  static List<QueryPage> pages(SimTransaction tx, Query.Builder query) {
    List<QueryPage> pages = new ArrayList<>();
    do {
      pages.add(tx.send(Request.newBuilder().setQuery(query).setLast(true)).getQuery());
      assertThat(pages.getLast().getProblem().getMessage()).isEmpty();
      query.setCursor(pages.getLast().getCursor());
    } while (query.getCursor() != 0);
    return pages;
  }

  static List<List<Object>> rows(List<QueryPage> pages) {
    List<List<Object>> rows = new ArrayList<>();
    for (CellBatch batch :
        pages.stream().flatMap(page -> page.getBatchesList().stream()).toList()) {
      IntStream.range(0, batch.getColumns(0).getKinds().size())
          .forEach(
              row -> rows.add(batch.getColumnsList().stream().map(it -> cell(it, row)).toList()));
    }
    return rows;
  }

  private static Object cell(Cells cells, int row) {
    Function<ByteString, ByteBuffer> little =
        it -> it.asReadOnlyByteBuffer().slice().order(LITTLE_ENDIAN);
    ByteBuffer offsets = little.apply(cells.getOffsets());
    ByteBuffer items = little.apply(cells.getItemOffsets());
    Supplier<ByteString> data =
        () -> cells.getData().substring(offsets.getInt(4 * row), offsets.getInt(4 * row + 4));
    return switch (Cells.Kind.forNumber(cells.getKinds().byteAt(row))) {
      case FLAG -> little.apply(cells.getNumbers()).getLong(8 * row) != 0;
      case INTEGER -> Long.valueOf(little.apply(cells.getNumbers()).getLong(8 * row));
      case REAL -> Double.valueOf(little.apply(cells.getNumbers()).getDouble(8 * row));
      case TEXT -> data.get().toStringUtf8();
      case DATA -> data.get();
      case LIST ->
          IntStream.range(items.getInt(4 * row), items.getInt(4 * row + 4))
              .mapToObj(item -> cell(cells.getItems(), item))
              .toList();
      default -> Props.NONE;
    };
  }

  private static void encode(Object value, Query.Builder query) {
    Datum.Builder datum = query.addParametersBuilder();
    switch (value) {
      case Boolean flag -> datum.setFlag(flag);
      case Long integer -> datum.setInteger(integer);
      case Double real -> datum.setReal(real);
      case String text -> datum.setText(text);
      case ByteString data -> datum.setData(data);
      case List<?> list -> {
        datum.setList(list.size());
        list.forEach(item -> encode(item, query));
      }
      default -> {}
    }
  }

  @Test
  void besideForksRebasesDeletionsAndCollection() {
    Seeds.run(3, world -> play(new Trial(world, spec(world, 3), 200), 40));
  }

  @Test
  void withMoreEntitiesThanFitAPageOrAPiece() {
    Seeds.run(
        1,
        world -> {
          Trial trial = new Trial(world, spec(world, 3), 9000);
          SimBranch main = trial.client.branch("main");
          main.fork("early").write(trial::edit);
          main.write(tx -> tx.set("e1", Map.of("peak", 0.25)));
          main.fork("late").write(trial::edit);
          IntStream.range(0, 4).forEach(_ -> trial.compareScan());
          trial.compareAcross();
        });
  }

  /** The parent looks so large that the fork's entities are looked up in it one by one. */
  @Test
  void whatAForkHasSetIsWholeAcrossItsPages() {
    Seeds.run(
        1,
        world -> {
          SimBranch main =
              SimCluster.start(world, SimSpec.of(1)).client().withTimeout(600_000).branch("main");
          List<String> ids = IntStream.range(0, 5000).mapToObj(i -> "e" + i).toList();
          Map<String, Object> inherited = Map.of("odd", "x".repeat(600), "peak", 0);
          Lists.partition(ids, 1000)
              .forEach(
                  some -> main.write(tx -> some.forEach(id -> tx.create(id, "Reach", inherited))));
          SimBranch fork = main.fork("fork");
          fork.write(tx -> ids.forEach(id -> tx.set(id, Map.of("peak", 1))));
          PropScan.Builder own =
              PropScan.newBuilder().setOwn(true).setOnlyProps(true).addAllProps(PROPS);
          assertThat(rows(pages(fork.strong(), Query.newBuilder().setScan(own))))
              .hasSameSizeAs(ids)
              .allMatch(row -> row.subList(1, 4).equals(List.of(1L, Props.NONE, Props.NONE)));
        });
  }

  @Test
  void aStampThatOnlyTheBranchsRetentionKeepsIsScanned() {
    Seeds.run(
        1,
        world -> {
          Trial trial = new Trial(world, spec(world, 3), 50);
          SimBranch fork = trial.client.branch("main").fork("fork");
          trial.client.call(
              SettingsGrpc.getSetRetentionMethod(),
              SetRetentionRequest.newBuilder().setBranch("fork").setMillis(86_400_000).build());
          long stamp = fork.write(tx -> tx.set("e1", Map.of("peak", -1)));
          fork.write(tx -> tx.set("e1", Map.of("peak", -2)));
          world.sleep(120_000);
          trial.client.collect(false);
          PropScan.Builder own =
              PropScan.newBuilder().setOwn(true).setOnlyProps(true).addProps("peak");
          assertThat(rows(pages(fork.at(stamp), Query.newBuilder().setScan(own))))
              .containsExactly(List.of("e1", -1L));
        });
  }

  /** A change of type copies the header, with the values that the entity was created with. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void aValueThatTheParentHasReplacedIsNotTheForks(int entities) {
    Seeds.run(
        1,
        world -> {
          SimBranch main = new Trial(world, SimSpec.of(1), entities).client.branch("main");
          main.write(tx -> tx.create("x", "Reach", Map.of("peak", 0)));
          main.write(tx -> tx.set("x", Map.of("peak", 1)));
          SimBranch fork = main.fork("fork");
          fork.write(tx -> tx.put("x", "Lake", Map.of(), ByteString.EMPTY));
          fork.write(tx -> tx.put("x", "Reach", Map.of(), ByteString.EMPTY));
          PropScan.Builder own =
              PropScan.newBuilder().setOwn(true).setOnlyProps(true).addAllProps(PROPS);
          assertThat(rows(pages(fork.strong(), Query.newBuilder().setScan(own)))).isEmpty();
        });
  }

  /** Each seed draws the ways of deleting and creating, and what the fork does afterwards. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void anEntityThatTheForkHasCreatedAgainIsAllItsOwn(int entities) {
    Seeds.run(
        4,
        world -> {
          SimBranch main = new Trial(world, SimSpec.of(1), entities).client.branch("main");
          Map<String, Object> props = Map.of("peak", 0, "zone", "moor");
          main.write(tx -> tx.create("x", "Reach", props));
          main.write(tx -> tx.set("x", Map.of("zone", "moor")));
          SimBranch fork = main.fork("fork");
          String type = world.pick(List.of("Reach", "Lake"));
          Consumer<SimTransaction> create =
              world.seed() % 2 == 0
                  ? tx -> tx.create("x", type, props)
                  : tx -> tx.put("x", type, props, ByteString.EMPTY);
          Consumer<SimTransaction> delete = tx -> tx.delete("x");
          (world.seed() % 4 < 2 ? List.of(delete, create) : List.of(delete.andThen(create)))
              .forEach(fork::write);
          if (world.chance(0.5)) {
            fork.write(tx -> tx.put("x", "Canal", Map.of(), ByteString.EMPTY));
          }
          SimBranch child = fork.fork("child");
          child.write(tx -> tx.put("x", "Pond", Map.of(), ByteString.EMPTY));

          Query.Builder own = Query.newBuilder();
          own.getScanBuilder().setOwn(true).setOnlyProps(true).addProps("peak").addProps("zone");
          assertThat(rows(pages(fork.strong(), own.clone())))
              .containsExactly(List.of("x", 0L, "moor"));
          assertThat(rows(pages(child.strong(), own))).isEmpty();
        });
  }

  @Test
  void underFaults() {
    Seeds.run(
        3,
        world -> {
          Trial trial = new Trial(world, spec(world, 4), 200);
          Set<Nemesis.Fault> faults =
              EnumSet.of(Nemesis.Fault.SPLIT, Nemesis.Fault.MOVE, Nemesis.Fault.CRASH);
          faults.addAll(Nemesis.someFaults(world));
          Nemesis nemesis = Nemesis.start(trial.cluster, faults, 4000);
          play(trial, 25);
          nemesis.stop();
        });
  }

  private static SimSpec spec(World world, int nodes) {
    return SimSpec.of(nodes).withShards(1 + world.random().nextInt(3), 1).withRetention(30_000);
  }

  /** Another user changes the branches while they are read. */
  private static void play(Trial trial, int rounds) {
    for (int round = 0; round < rounds || trial.compared < rounds; round++) {
      assertThat(round).as("rounds for %s comparisons", trial.compared).isLessThan(10 * rounds);
      trial.attempt(trial::change);
      Promise<Done> meanwhile = trial.world.start(() -> trial.attempt(trial::change));
      trial.attempt(trial::compareAcross);
      trial.attempt(trial::compareScan);
      meanwhile.await();
      trial.world.sleep(1500);
    }
  }

  @Test
  void theTimeoutHoldsForEachBranchAndAGoneOneEndsTheQuery() {
    Seeds.run(
        1,
        world -> {
          Trial trial = new Trial(world, SimSpec.of(3), 10);
          List<String> names = IntStream.range(0, 300).mapToObj(i -> "f" + i).toList();
          List<SimBranch> forks = trial.client.branch("main").forkMany(names, 0);
          Query.Builder count =
              Query.newBuilder().setText("MATCH (r) RETURN count(*)").setColumnar(true);
          forks.forEach(
              it ->
                  count
                      .addAcrossBuilder()
                      .setBranch(it.id())
                      .setGeneration(it.info().getGeneration()));
          SimBranch hasty = trial.cluster.client().withTimeout(400).branch("f1");
          List<QueryPage> pages = pages(hasty.strong(), count.clone());
          assertThat(rows(pages)).containsExactly(List.of(3000L));
          assertThat(pages.size()).isGreaterThan(2);

          SimTransaction tx = hasty.strong();
          long cursor =
              tx.send(Request.newBuilder().setQuery(count).setLast(true)).getQuery().getCursor();
          trial.client.deleteBranch("f0");
          assertThat(ClientError.codeOf(() -> pages(tx, Query.newBuilder().setCursor(cursor))))
              .isEqualTo(ErrorCode.NOT_FOUND);
          world.sleep(1000);
          assertThat(trial.cluster.nodes())
              .allMatch(it -> it.gateway().transactions().oldestSnapshot() == Long.MAX_VALUE);
        });
  }
}
