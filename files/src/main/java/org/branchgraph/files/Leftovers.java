package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.pump.Workers;

/**
 * What an earlier import loaded for entities that the files do not name: those whose rows have left
 * the table, and those whose ids it took as they were spelled, such as 4e+05.
 */
final class Leftovers {
  private static final int THREADS = 32;
  private static final int IDS_PER_LOOKUP = 2_000;

  /** The entities to delete, once the links are removed. */
  final Set<String> entities = new HashSet<>();

  final Set<Link> links = new HashSet<>();

  private final Staging staging;
  private final Existing existing;
  private final Workspace workspace;

  Leftovers(Staging staging, Existing existing, Workspace workspace) {
    this.staging = staging;
    this.existing = existing;
    this.workspace = workspace;
    if (existing != Existing.ADD) {
      findOldSpellings();
    }
    if (existing == Existing.REPLACE_ALL) {
      workspace.run(this::findUnnamed);
    }
  }

  boolean isEmpty() {
    return entities.isEmpty() && links.isEmpty();
  }

  /**
   * Adds the links that lead to the entities.
   *
   * @param obsolete the links that the files' rows replace
   * @throws BadFileException if some other link would go too
   */
  void detach(Set<Link> obsolete) {
    for (List<String> some : Iterables.partition(entities, IDS_PER_LOOKUP)) {
      var incoming = new ConcurrentLinkedQueue<Link>();
      Workers.threads(THREADS)
          .forEach(some, id -> incoming.addAll(workspace.run(tx -> tx.linksTo(id).toList())));
      for (Link link : incoming) {
        boolean foreseen =
            obsolete.contains(link) || links.contains(link) || entities.contains(link.source());
        if (!foreseen && !link.source().equals(Outline.ROOT)) {
          throw new BadFileException(
              staging.lastFile(),
              "%s is no longer in the files, but %s still links to it; remove that link first"
                  .formatted(quote(link.target()), quote(link.source())));
        }
        links.add(link);
      }
    }
  }

  private void findOldSpellings() {
    Map<String, Origin> spellings = staging.findings.respelledIds();
    List<String> unnamed = spellings.keySet().stream().filter(this::isUnnamed).toList();
    for (List<String> some : Lists.partition(unnamed, IDS_PER_LOOKUP)) {
      workspace.run(tx -> tx.getMany(some, false)).stream()
          .flatMap(Optional::stream)
          .forEach(entity -> entities.add(entity.id()));
    }
    if (!entities.isEmpty() && existing == Existing.ASK) {
      String id = Collections.min(entities);
      throw Objects.requireNonNull(spellings.get(id))
          .error(
              ("the id %s is read as a whole number, but the branch has an entity that is spelled so;"
                      + " pass --replace to delete that with its links, --add to keep both, or"
                      + " --text-column to keep the spelling")
                  .formatted(quote(id)));
    }
  }

  private Set<String> findUnnamed(Transaction transaction) {
    Iterator<String> unnamed =
        transaction.scan(null).map(Entity::id).filter(this::isUnnamed).iterator();
    Iterators.partition(unnamed, IDS_PER_LOOKUP)
        .forEachRemaining(
            some ->
                transaction.getLinked(some, false).forEach(found -> found.ifPresent(this::add)));
    return entities;
  }

  private void add(LinkedEntity found) {
    if (staging.entityTypes.contains(found.entity().type())) {
      entities.add(found.entity().id());
    }
    found.links().stream().filter(staging::couldHaveLoaded).forEach(links::add);
  }

  private boolean isUnnamed(String id) {
    return staging.outline.find(id) < 0;
  }
}
