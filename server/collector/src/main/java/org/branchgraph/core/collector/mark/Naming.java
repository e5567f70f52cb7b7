package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.collector.mark.MarkCalls.TIMEOUT_MILLIS;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.route.Router;

/** Asks the shards for the ids behind fingerprints. */
public final class Naming {
  private static final int NAMES_PER_CALL = 2000;

  /** With thousands of shards each has few names, and the time goes to waiting for slow nodes. */
  private static final int CALLS_AT_ONCE = 512;

  private record Question(int shard, List<Long> entities) {}

  private Naming() {}

  /** In the same order, but without those that the layer has no records for. */
  public static List<String> ids(Router router, int layer, List<Long> entities) {
    Lane lane = router.lane();
    List<Names> answers =
        router.routed(
            lane.deadline(TIMEOUT_MILLIS),
            map ->
                Parallel.map(
                    lane,
                    lane.offload(() -> questions(map, layer, entities)).await(),
                    Math.clamp(4L * map.shardsOf(layer).size(), 1, CALLS_AT_ONCE),
                    question -> ask(router, layer, question)));
    return lane.offload(() -> inOrder(answers, entities)).await();
  }

  private static List<Question> questions(CatalogView map, int layer, List<Long> entities) {
    List<Question> questions = new ArrayList<>();
    Multimaps.asMap(
            Multimaps.index(
                entities, each -> map.shardAt(Fingerprints.position(layer, each)).getId()))
        .forEach(
            (shard, all) ->
                Lists.partition(all, NAMES_PER_CALL)
                    .forEach(some -> questions.add(new Question(shard, some))));
    return questions;
  }

  private static Names ask(Router router, int layer, Question question) {
    NamesRequest request =
        NamesRequest.newBuilder().setLayer(layer).addAllEntities(question.entities).build();
    return router.slowLeaderCall(
        question.shard, MarkCalls.NAMES, request, router.lane().deadline(TIMEOUT_MILLIS));
  }

  private static List<String> inOrder(List<Names> answers, List<Long> entities) {
    Map<Long, String> ids = HashMap.newHashMap(entities.size());
    answers.forEach(names -> names.getIdsList().forEach(id -> ids.put(Fingerprints.of(id), id)));
    return entities.stream().map(ids::get).filter(Objects::nonNull).toList();
  }
}
