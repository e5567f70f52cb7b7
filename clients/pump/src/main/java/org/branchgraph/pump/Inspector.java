package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.branchgraph.api.CheckPage;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.DigestPage;
import org.branchgraph.api.FindBasesRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Range;
import org.branchgraph.api.Selection;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.api.StatusQuery;

/** Digests, compares and verifies the branches of one cluster. */
public final class Inspector {
  private static final int FILES_PER_LOOK = 20;
  private static final int PROBLEMS_MAX = 1000;
  private static final int RETURNING_MAX = 1000;

  /** A hash of a branch's visible state, and its size. */
  public record Digest(String digest, long entities, long links, long stamp) {}

  /** What a check found: at most a thousand problems, and the nodes that it could not ask. */
  public record Findings(List<String> problems, List<String> unreachable, long records) {
    /** Whether everything was compared, and is sound. */
    public boolean ok() {
      return problems.isEmpty() && unreachable.isEmpty();
    }
  }

  private final Remote cluster;
  private final Workers workers;

  public Inspector(Remote cluster, Workers workers) {
    this.cluster = cluster;
    this.workers = workers;
  }

  /**
   * The branches that the names or globs match, at a stamp, or with 0 now. One that an import is
   * loading then has the stamp just below the load's.
   */
  public List<NamedSnapshot> snapshots(List<String> branches, long at) {
    var request =
        SnapshotsRequest.newBuilder()
            .addAllBranches(branches)
            .setAt(at)
            .setBeforeLoads(true)
            .build();
    return cluster.call(CompareGrpc.getSnapshotsMethod(), request).getSnapshotsList();
  }

  /** The digests by branch name. What the branches have in common is read once. */
  public Map<String, Digest> digests(List<String> branches, long at) {
    return digests(snapshots(branches, at));
  }

  Map<String, Digest> digests(List<NamedSnapshot> snapshots) {
    return digests(snapshots, pagesOf(CompareGrpc.getDigestMethod()));
  }

  Map<String, Digest> digests(
      List<NamedSnapshot> snapshots, Function<PageRequest, DigestPage> fetch) {
    return digests(snapshots, steps(snapshots), fetch);
  }

  private Map<String, Digest> digests(
      List<NamedSnapshot> snapshots,
      List<PageRequest> steps,
      Function<PageRequest, DigestPage> fetch) {
    Map<Snapshot, DigestPage> sums = new HashMap<>();
    readAll(
        fetch,
        steps,
        DigestPage::getRest,
        (step, page) -> sums.merge(step.getTo(), page, Inspector::add));
    for (PageRequest step : steps) {
      DigestPage before = sums.getOrDefault(step.getFrom(), DigestPage.getDefaultInstance());
      sums.merge(step.getTo(), before, Inspector::add);
    }
    Map<String, Digest> digests = new LinkedHashMap<>();
    for (NamedSnapshot named : snapshots) {
      DigestPage sum = sums.getOrDefault(named.getSnapshot(), DigestPage.getDefaultInstance());
      String hex = String.format(Locale.ROOT, "%016x%016x", sum.getHigh(), sum.getLow());
      long stamp = named.getSnapshot().getStamp();
      digests.put(named.getName(), new Digest(hex, sum.getEntities(), sum.getLinks(), stamp));
    }
    return digests;
  }

  /** Of one of so many equal ranges of a branch, counted from 0. Their counts add up to its own. */
  public Digest digestOfPart(String branch, int part, int parts) {
    Range range =
        Range.newBuilder().setFrom(boundary(part, parts)).setTo(boundary(part + 1, parts)).build();
    List<NamedSnapshot> now = snapshots(List.of(branch), 0);
    List<PageRequest> steps =
        steps(now).stream().map(step -> step.toBuilder().setRange(range).build()).toList();
    return digests(now, steps, pagesOf(CompareGrpc.getDigestMethod())).values().iterator().next();
  }

  private static ByteString boundary(int part, int parts) {
    int hash = (int) (((long) part << Integer.SIZE) / parts);
    return part == 0 || part == parts
        ? ByteString.EMPTY
        : ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(hash).array());
  }

  /** Hands over the pages of the difference, one at a time, in no useful order. */
  public void diff(Snapshot from, Snapshot to, Consumer<DiffPage> pages) {
    diff(from, to, Selection.getDefaultInstance(), pages);
  }

  /** As the other, for some types or props. */
  public void diff(Snapshot from, Snapshot to, Selection only, Consumer<DiffPage> pages) {
    readDiff(PageRequest.newBuilder().setFrom(from).setTo(to).setOnly(only).build(), pages);
  }

  /**
   * Hands over what a merge of the source into the target would be asked to bring. Returns the
   * bases, of which mostly there is one.
   */
  public List<Snapshot> review(
      Snapshot source, Snapshot target, Selection only, Consumer<DiffPage> pages) {
    var sides = FindBasesRequest.newBuilder().setSource(source).setTarget(target);
    List<Snapshot> bases =
        cluster.call(MergesGrpc.getFindBasesMethod(), sides.build()).getBasesList();
    var request =
        PageRequest.newBuilder()
            .setFrom(bases.get(0))
            .addAllAlsoFrom(bases.subList(1, bases.size()))
            .setTo(source)
            .setInto(target)
            .setOnly(only);
    Set<String> named = new HashSet<>();
    Queue<String> returning = new ArrayDeque<>();
    do {
      readDiff(
          request.build(),
          page -> {
            page.getReturningList().stream().filter(named::add).forEach(returning::add);
            pages.accept(page.toBuilder().clearReturning().build());
          });
      request.clearReturning();
      while (!returning.isEmpty() && request.getReturningCount() < RETURNING_MAX) {
        request.addReturning(returning.remove());
      }
    } while (request.getReturningCount() > 0);
    return bases;
  }

  private void readDiff(PageRequest request, Consumer<DiffPage> pages) {
    readAll(
        pagesOf(CompareGrpc.getDiffMethod()),
        List.of(request),
        DiffPage::getRest,
        (step, page) -> pages.accept(page));
  }

  /** Verifies the branches, and all that they inherit. */
  public Findings check(List<String> branches) {
    Map<String, NodeStatus> before = nodes();
    List<NamedSnapshot> latest = snapshots(branches, 0);
    List<PageRequest> steps = steps(latest);
    SortedSet<String> problems = new TreeSet<>();
    SortedSet<String> doubtedFiles = new TreeSet<>();
    SortedSet<String> unreachable = new TreeSet<>();
    long[] records = {0};
    BiConsumer<PageRequest, CheckPage> collect =
        (step, page) -> {
          page.getProblemsList().stream()
              .limit(PROBLEMS_MAX - problems.size())
              .forEach(problems::add);
          unreachable.addAll(page.getUnreachableList());
          doubtedFiles.addAll(page.getDamagedFilesList());
          records[0] += page.getRecords();
        };
    // This reads a layer's whole history, so its last step covers the others.
    Map<Integer, PageRequest> lastSteps = new LinkedHashMap<>();
    steps.forEach(step -> lastSteps.put(step.getTo().getBranch(), step));
    readAll(
        pagesOf(CompareGrpc.getCheckReplicasMethod()),
        List.copyOf(lastSteps.values()),
        CheckPage::getRest,
        collect);
    readAll(pagesOf(CompareGrpc.getCheckGraphMethod()), steps, CheckPage::getRest, collect);
    readAll(
        pagesOf(CompareGrpc.getCheckGraphMethod()),
        looksAt(List.copyOf(doubtedFiles), latest),
        CheckPage::getRest,
        collect);
    // A node that meets corruption gives no answer: it starts afresh, and the page is read
    // elsewhere.
    nodes()
        .forEach(
            (address, node) -> {
              NodeStatus earlier = before.getOrDefault(address, node);
              if (earlier.getDisk() != node.getDisk()) {
                problems.add(
                    "%s lost its data or set it aside as damaged during the check; see its log"
                        .formatted(node.getName()));
              } else if (earlier.getState() == NodeStatus.State.UP
                  && node.getState() == NodeStatus.State.DOWN) {
                unreachable.add(address);
              }
            });
    return new Findings(List.copyOf(problems), List.copyOf(unreachable), records[0]);
  }

  /** What a branch has inherited damaged, it may have written again. */
  private static List<PageRequest> looksAt(List<String> files, List<NamedSnapshot> latest) {
    List<PageRequest> looks = new ArrayList<>();
    for (int from = 0; from < files.size(); from += FILES_PER_LOOK) {
      List<String> some = files.subList(from, Math.min(files.size(), from + FILES_PER_LOOK));
      for (NamedSnapshot each : latest) {
        Snapshot at = each.getSnapshot();
        looks.add(PageRequest.newBuilder().setFrom(at).setTo(at).addAllFiles(some).build());
      }
    }
    return looks;
  }

  private Map<String, NodeStatus> nodes() {
    return cluster
        .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
        .getNodesList()
        .stream()
        .collect(Collectors.toMap(NodeStatus::getPeerAddress, node -> node));
  }

  /**
   * A tree of steps from the empty graph to each snapshot, parents first. A step goes forward in
   * one layer, so every record is read in only one of them.
   */
  private static List<PageRequest> steps(List<NamedSnapshot> snapshots) {
    Map<Integer, TreeMap<Long, Snapshot>> stops = new LinkedHashMap<>();
    Map<Integer, Snapshot> forkedFrom = new HashMap<>();
    for (NamedSnapshot named : snapshots) {
      List<Snapshot> line = new ArrayList<>(named.getAncestorsList());
      Collections.reverse(line);
      line.add(named.getSnapshot());
      for (int i = 0; i < line.size(); i++) {
        Snapshot stop = line.get(i);
        stops.computeIfAbsent(stop.getBranch(), id -> new TreeMap<>()).put(stop.getStamp(), stop);
        if (i > 0) {
          forkedFrom.put(stop.getBranch(), line.get(i - 1));
        }
      }
    }
    long newest =
        snapshots.stream().mapToLong(each -> each.getSnapshot().getStamp()).max().orElse(0);
    List<PageRequest> steps = new ArrayList<>();
    stops.forEach(
        (branch, ofBranch) -> {
          Snapshot from = forkedFrom.get(branch);
          for (Snapshot to : ofBranch.values()) {
            PageRequest.Builder step = PageRequest.newBuilder().setTo(to).setKeep(newest);
            steps.add((from == null ? step : step.setFrom(from)).build());
            from = to;
          }
        });
    return steps;
  }

  private <P> Function<PageRequest, P> pagesOf(MethodDescriptor<PageRequest, P> method) {
    return request -> cluster.call(method, request);
  }

  /** Reads a first page of each request, and then what is left, in slices side by side. */
  private <P> void readAll(
      Function<PageRequest, P> fetch,
      List<PageRequest> requests,
      Function<P, Range> restOf,
      BiConsumer<PageRequest, P> pages) {
    List<PageRequest> slices = Collections.synchronizedList(new ArrayList<>());
    OneAtATime turns = new OneAtATime();
    Function<PageRequest, Range> read =
        request -> {
          P page = fetch.apply(request);
          turns.run(() -> pages.accept(request, page));
          return restOf.apply(page);
        };
    workers.forEach(
        requests,
        request -> {
          Range rest = read.apply(request);
          if (!rest.getFrom().isEmpty()) {
            Slices.ofRest(request.getRange(), rest)
                .forEach(slice -> slices.add(request.toBuilder().setRange(slice).build()));
          }
        });
    workers.forEach(
        slices,
        slice -> {
          Range rest = slice.getRange();
          do {
            rest = read.apply(slice.toBuilder().setRange(rest).build());
          } while (!rest.getFrom().isEmpty());
        });
  }

  private static DigestPage add(DigestPage a, DigestPage b) {
    return DigestPage.newBuilder()
        .setHigh(a.getHigh() + b.getHigh())
        .setLow(a.getLow() + b.getLow())
        .setEntities(a.getEntities() + b.getEntities())
        .setLinks(a.getLinks() + b.getLinks())
        .build();
  }
}
