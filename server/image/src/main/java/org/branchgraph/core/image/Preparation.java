package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.PrepareRequest;
import org.branchgraph.api.PrepareState;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.Warming;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.jspecify.annotations.Nullable;

/**
 * Has images built before their forks are read: once many forks have been made, and on a command.
 * Keepers do not remember the wish, so it is repeated until it is met, and outlasts any of them.
 */
public final class Preparation {
  private static final long POLL_MILLIS = 1000;
  private static final long REPLY_PAUSE_MILLIS = 250;

  /** After failures for so long, misses have to earn the image. */
  private static final long FAILING_MILLIS_MAX = 600_000;

  private final Holders calls;
  private final Catalog catalog;
  private final Set<ImageSubject> underWay = new HashSet<>();

  /** Since many forks were last looked for. */
  private int fewestBranches;

  public Preparation(Rpc rpc, Catalog catalog) {
    this.catalog = catalog;
    calls = new Holders(rpc);
  }

  public void register(Api api) {
    api.serve(BranchesGrpc.getPrepareMethod(), Caller.Role.WRITER, this::prepare);
  }

  /** Call it on one lane of each node. */
  public void watchForks() {
    calls.rpc().lane().every(POLL_MILLIS, this::noteBranches);
  }

  private void noteBranches() {
    CatalogView view = catalog.view();
    int branches = view.countNames();
    fewestBranches = Math.max(1, Math.min(fewestBranches, branches));
    if (branches < fewestBranches + ForkPoints.MANY) {
      return;
    }
    fewestBranches = branches;
    for (int layer : new ForkPoints(view).layersWithMany()) {
      if (ImagedLayers.of(view, layer, ImageKind.ENTITIES) instanceof ImageSubject subject
          && Placement.keepersOf(view, subject).contains(calls.rpc().self())
          && underWay.add(subject)) {
        calls.rpc().lane().start(() -> insistOn(subject)).onDone(_ -> underWay.remove(subject));
      }
    }
  }

  private void insistOn(ImageSubject subject) {
    Deadline patience = calls.rpc().lane().deadline(FAILING_MILLIS_MAX);
    while (!patience.passed() && ImagedLayers.isCurrent(catalog.view(), subject)) {
      ImageLayout heard = ask(catalog.view(), subject);
      if (heard != null && !heard.getPreparing()) {
        return;
      } else if (heard != null && heard.getBuilding()) {
        patience = patience.lane().deadline(FAILING_MILLIS_MAX);
      }
      patience.lane().sleep(POLL_MILLIS);
    }
  }

  /** Null if no keeper answers. */
  private @Nullable ImageLayout ask(CatalogView view, ImageSubject subject) {
    ForkPoints forks = new ForkPoints(view);
    ImageDemand.Builder demand = ImageDemand.newBuilder().setSubject(subject);
    return forks.hasAny(subject.getLayer())
        ? calls.askKeepers(view, demand.setPrepare(forks.ofNewest(subject.getLayer())).build())
        : ImageLayout.getDefaultInstance();
  }

  private PrepareState prepare(Caller caller, PrepareRequest request, Deadline deadline) {
    CatalogView view = catalog.refresh(deadline);
    Branch base = view.branchNamed(request.getName());
    if (base == null) {
      throw NOT_FOUND.because("there is no branch '" + request.getName() + "'");
    }
    while (view.branch(base.getParent()) instanceof Branch parent) {
      base = parent;
    }
    List<ImageSubject> subjects = new ArrayList<>();
    for (ImageKind kind : kindsOf(request)) {
      if (ImagedLayers.of(view, base.getId(), kind) instanceof ImageSubject subject) {
        subjects.add(subject);
      }
    }
    PrepareState.Builder state = PrepareState.newBuilder();
    Set<String> holders = new HashSet<>();
    Parallel.forEach(
        deadline.lane(),
        subjects,
        subjects.size(),
        subject -> {
          ImageLayout heard = ask(view, subject);
          if (heard == null) {
            throw UNAVAILABLE.because("no node that could keep the image answers");
          } else if (!heard.getProblem().isEmpty()) {
            state.addProblems(ImagedLayers.describe(view, subject) + ": " + heard.getProblem());
          } else if (heard.getPreparing()) {
            state.setUnderWay(true);
          } else {
            state.setParts(state.getParts() + heard.getHoldersCount());
            holders.addAll(heard.getHoldersList());
          }
        });
    if (!state.getUnderWay() && new ForkPoints(view).layersWithMany().contains(base.getId())) {
      prepareNodes(view, subjects, holders, state);
    }
    // Paces the caller's next call.
    deadline.lane().sleep(state.getUnderWay() ? REPLY_PAUSE_MILLIS : 0);
    return state.build();
  }

  /** The warm-up comes last, since it takes all the processor time that there is. */
  private void prepareNodes(
      CatalogView view,
      List<ImageSubject> subjects,
      Set<String> holders,
      PrepareState.Builder state) {
    List<Shard> shards =
        view.branches()
            .filter(branch -> branch.getParent() != 0 && BranchStatus.of(branch).isLive())
            .flatMap(fork -> view.shardsOf(fork.getId()).stream())
            .distinct()
            .toList();
    if (LanePreparation.prepareAll(calls.rpc(), view, shards, subjects)) {
      state.setUnderWay(true);
      return;
    }
    Set<String> loaded = new HashSet<>(holders);
    shards.forEach(shard -> shard.getMembersList().forEach(each -> loaded.add(each.getNode())));
    List<Warming.Warmth> nodes = Warming.prepareAll(calls.rpc(), view, loaded);
    state.setUnderWay(nodes.contains(Warming.Warmth.WARMING));
    state.setColdNodes(Collections.frequency(nodes, Warming.Warmth.COLD));
    calls.rpc().lane().sleep(state.getUnderWay() ? POLL_MILLIS : 0);
  }

  private static List<ImageKind> kindsOf(PrepareRequest request) {
    List<ImageKind> kinds = new ArrayList<>(List.of(ImageKind.ENTITIES));
    if (request.getIncoming()) {
      kinds.add(ImageKind.INCOMING);
    }
    if (request.getOutgoing()) {
      kinds.add(ImageKind.OUTGOING);
    }
    return kinds;
  }
}
