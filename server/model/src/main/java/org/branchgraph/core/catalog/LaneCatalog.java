package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.List;
import java.util.function.Function;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;

/** Runs updates' bodies on the caller's lane, and leaves the talking to the control lane. */
record LaneCatalog(Lane lane, Lane control, CatalogService service, long heapBytes)
    implements Catalog {
  @Override
  public CatalogView view() {
    return service.view();
  }

  @Override
  public CatalogView viewWith(List<Shard> rows) {
    CatalogSnapshot copy = service.catalogSnapshot();
    return copy.with(
        copy.version(),
        rows.stream()
            .map(
                row ->
                    RowChange.newBuilder()
                        .setPath(CatalogTable.SHARDS.path(Integer.toString(row.getId())))
                        .setValue(row.toByteString())
                        .setVersion(copy.version())
                        .build())
            .toList());
  }

  @Override
  public boolean isInReach() {
    return service.isFed(lane.nanos());
  }

  @Override
  public boolean awaitsVoter() {
    return service.awaitsVoter(lane.nanos());
  }

  @Override
  public long ageMillis() {
    return service.ageMillis(lane.nanos());
  }

  @Override
  public CatalogView refresh(Deadline deadline) {
    lane.on(
            control,
            () -> {
              service.refresh(new Deadline(control, deadline.nanos()));
              return DONE;
            })
        .await();
    return view();
  }

  /**
   * The body first runs on the copy as it is: if it writes, the guards tell whether that was fresh
   * enough. Only a refusal, or a run that writes nothing, needs a fresh copy to be believed.
   */
  @Override
  public <T> T update(Deadline deadline, Function<Update, T> body) {
    boolean fresh = false;
    for (int conflicts = 0; ; fresh = true) {
      Draft draft = new Draft(service.catalogSnapshot(), heapBytes);
      T result;
      try {
        result = body.apply(draft);
        draft.requireRoom();
      } catch (Failure refusal) {
        if (fresh) {
          throw refusal;
        }
        refresh(deadline);
        continue;
      }
      if (draft.changesNothing() ? fresh : amend(draft, deadline)) {
        return result;
      } else if (draft.changesNothing()) {
        refresh(deadline);
      } else if (conflicts++ > 0) {
        deadline.backOff(conflicts, UNAVAILABLE.because("the catalog is too busy; try again"));
      }
    }
  }

  private boolean amend(Draft draft, Deadline deadline) {
    Amendment amendment = draft.toAmendment(lane.random().nextLong() | 1);
    return lane.on(control, () -> service.amend(amendment, new Deadline(control, deadline.nanos())))
        .await();
  }
}
