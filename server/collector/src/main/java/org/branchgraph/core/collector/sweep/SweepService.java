package org.branchgraph.core.collector.sweep;

import com.google.protobuf.Empty;
import java.util.function.Function;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.collector.mark.MarkWorkers;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.view.Views;

/**
 * What a node does for another's sweep, on its control lane. It keeps nothing from one call to the
 * next, and each may be repeated anywhere.
 */
public final class SweepService {
  private static final long CALL_MILLIS = 30_000;

  static final Method<ComponentRequest, SurveyReport> SURVEY =
      new Method<>("sweep.survey", ComponentRequest.parser(), SurveyReport.parser());
  static final Method<FlagRequest, FlagReport> CONDEMN =
      new Method<>("sweep.condemn", FlagRequest.parser(), FlagReport.parser());
  static final Method<DeletionRequest, EntityIds> DELETE =
      new Method<>("sweep.delete", DeletionRequest.parser(), EntityIds.parser());
  static final Method<FlagRequest, Empty> LIFT =
      new Method<>("sweep.lift", FlagRequest.parser(), Empty.parser());

  private final Rpc rpc;
  private final Views views;
  private final Function<Branch, BranchAccess> access;
  private final Gate largeSurveys = ComponentSearch.newGate();

  public SweepService(Rpc rpc, Views views, Function<Branch, BranchAccess> access) {
    this.rpc = rpc;
    this.views = views;
    this.access = access;
  }

  public void start() {
    rpc.serve(SURVEY, (slot, request) -> survey(request));
    rpc.serve(CONDEMN, (slot, request) -> new Flags(open(request.getBranch())).condemn(request));
    rpc.serve(DELETE, (slot, request) -> Deletion.run(open(request.getBranch()), request));
    rpc.serve(
        LIFT, (slot, request) -> new Flags(open(request.getBranch())).liftFromTargets(request));
  }

  private SurveyReport survey(ComponentRequest request) {
    MarkWorkers workers = new MarkWorkers(rpc, request.getMark());
    int layer = request.getBranch().getId();
    return ComponentSearch.run(
        open(request.getBranch()), request, ids -> workers.unmarked(layer, ids), largeSurveys);
  }

  private BranchAccess open(SweptBranch branch) {
    BranchRef ref = new BranchRef(branch.getId(), branch.getGeneration());
    return access.apply(views.branch(ref, rpc.lane().deadline(CALL_MILLIS)));
  }
}
