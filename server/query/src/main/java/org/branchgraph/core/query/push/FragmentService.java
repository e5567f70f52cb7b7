package org.branchgraph.core.query.push;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.image.ImageReader;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.TimeLimits;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.session.Sessions;
import org.branchgraph.core.usage.Tabs;
import org.branchgraph.core.view.ViewReader;

/** Runs other nodes' fragments on one lane's share of the entities. */
public final class FragmentService {
  static final Method<FragmentRequest, FragmentReply> RUN =
      new Method<>("query.fragment", FragmentRequest.parser(), FragmentReply.parser());

  static final FragmentReply DECLINED =
      FragmentReply.newBuilder().setOutcome(FragmentReply.Outcome.DECLINED).build();

  static final FragmentReply FAILED =
      FragmentReply.newBuilder().setOutcome(FragmentReply.Outcome.FAILED).build();

  private static final FragmentReply WORKING =
      FragmentReply.newBuilder().setOutcome(FragmentReply.Outcome.WORKING).build();

  private static final long WAIT_MILLIS = TimeLimits.MILLIS.workWait();

  private static final long UNUSED_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final Lane lane;
  private final HeapBudget heap;
  private final Tabs tabs;
  private final TableCache cache;
  private final ImageReader images;
  private final LastWrites lastWrites;
  private final QueryWorkers workers;
  private final Tables tables;
  private final ViewScanner scanner;
  private final Map<FragmentRequest, FragmentJob> jobs = new HashMap<>();
  private boolean tidies;

  private FragmentService(
      Catalog catalog,
      Router router,
      ViewReader reader,
      HeapBudget heap,
      Sessions sessions,
      Replicas replicas,
      ImageReader images,
      TableCache cache) {
    this.cache = cache;
    this.images = images;
    lane = router.lane();
    this.heap = heap;
    tabs = sessions.tabs();
    lastWrites = new LastWrites(replicas);
    workers = new QueryWorkers(lane, replicas);
    scanner =
        new ViewScanner(
            reader,
            (spec, span, deadline) -> ViewDiff.read(router, reader, spec, span, deadline),
            catalog,
            workers);
    tables = new Tables(cache, scanner, workers);
  }

  /** Returns the lane's scans, which share its workers and its cache. */
  public static ColumnScans serve(
      Rpc rpc,
      Catalog catalog,
      Sites sites,
      ViewReader reader,
      HeapBudget heap,
      Sessions sessions,
      Replicas replicas,
      ImageReader images,
      TableCache cache) {
    FragmentService service =
        new FragmentService(catalog, sites.router, reader, heap, sessions, replicas, images, cache);
    rpc.serve(RUN, (_, request) -> service.poll(request));
    rpc.serve(LastWrites.ASK, service::lastWrite);
    return new ColumnScans(
        sites, cache, service.scanner.patient(), service.workers, service::startTidying);
  }

  private LastWriteReply lastWrite(int shard, LastWriteRequest request) {
    startTidying();
    return lastWrites.answer(shard, request);
  }

  private FragmentReply poll(FragmentRequest request) {
    startTidying();
    FragmentJob job = jobs.get(request) instanceof FragmentJob known ? known : start(request);
    job.noteAsked();
    if (!job.reply.endsBy(lane.deadline(WAIT_MILLIS))) {
      // The caller may not come back for the answer.
      job.reply.onDone(_ -> lane.schedule(4 * WAIT_MILLIS, () -> jobs.remove(request, job)));
      return WORKING;
    }
    jobs.remove(request, job);
    return job.reply.failure() == null ? job.reply.await() : FAILED;
  }

  private FragmentJob start(FragmentRequest request) {
    FragmentJob job = new FragmentJob(lane, heap);
    jobs.put(request, job);
    job.reply.follow(tabs.of(request.getUser()).stopwatch().spawn(() -> run(request, job)));
    return job;
  }

  private FragmentReply run(FragmentRequest request, FragmentJob job) {
    Fragment fragment = FragmentCodec.fragment(request.getFragment(), job.meter);
    if (request.hasWalk()) {
      Route route = FragmentCodec.route(request.getWalk().getRoute(), job.meter);
      Set<String> props =
          Sets.union(
              fragment.props(), Sets.union(route.leaving().props(), route.entering().props()));
      Tables.Patched source = tables.find(HashRange.ALL, need(request, props, job));
      return evaluate(() -> new TableWalk(request, route, source, job.meter).answer(fragment));
    }
    HashRange range = new HashRange(request.getTableFrom(), request.getTo());
    Tables.Patched source = tables.find(range, need(request, fragment.props(), job));
    return evaluate(() -> new TableScan(request, fragment, source, job).answer());
  }

  private Need need(FragmentRequest request, Set<String> props, FragmentJob job) {
    ImagePart part = request.getImage();
    HeldImage image =
        request.hasImage()
            ? new HeldImage(
                ViewNames.farthestAt(request.getView(), part.getStamp()),
                part.getTo(),
                () -> images.entityPart(part.getName()))
            : null;
    return new Need(
        request.getView(), ImmutableSet.copyOf(props), request.hasWalk(), image, job.deadline);
  }

  private FragmentReply evaluate(Supplier<FragmentReply> work) {
    return workers.compute(
        () -> {
          try {
            return work.get();
          } catch (QueryError error) {
            return DECLINED;
          }
        });
  }

  /** A node that is never asked has no timer for this. */
  private void startTidying() {
    if (!tidies) {
      tidies = true;
      lane.every(
          UNUSED_MILLIS,
          () -> {
            lastWrites.forgetUnused();
            cache.forgetUnusedSince(lane.nanos() - TimeUnit.MILLISECONDS.toNanos(UNUSED_MILLIS));
          });
    }
  }
}
