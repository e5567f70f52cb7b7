package org.branchgraph.cli.sync;

import com.google.common.annotations.VisibleForTesting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunStatus;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.pump.ChunkFiles;
import org.branchgraph.pump.Mirroring;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.PatientRemote;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sync",
    description = "Bring a partner's mirrors of branches up to date, directly or through files.")
public final class SyncCommand extends BulkCommand {
  /** Where the chunks go, or come from. */
  private static final class Way {
    @Option(names = "--to", paramLabel = "FILE", description = "The partner's client.json.")
    private @Nullable Path partner;

    @Option(names = "--export", paramLabel = "DIR", description = "Write chunk files there.")
    private @Nullable Path folder;

    @Option(
        names = "--apply",
        arity = "1..*",
        paramLabel = "FILE",
        description = "Apply chunk files, or folders of them, to this cluster.")
    private List<Path> files = List.of();
  }

  @ArgGroup(multiplicity = "1")
  private Way way = new Way();

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "A branch to send, or a glob; may be repeated.")
  private List<String> branches = List.of();

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "The mirror of B is NAME/B. Default: a partner token's name, or else origin.")
  private String origin = "";

  @Option(
      names = "--since",
      paramLabel = "STAMP",
      description = "With --export: only what changed after an earlier export's stamp.")
  private long since;

  @Option(
      names = "--chunk-size",
      paramLabel = "N",
      description = "The most records in a chunk. Default: 10,000.")
  private int chunkSize = 10_000;

  @Option(
      names = "--take-over",
      description =
          "Replace mirrors that have commits which this cluster lost in a restore or revival.")
  private boolean takeOver;

  @Option(
      names = "--prune",
      description = "With --to: also delete the mirrors of matching branches that were deleted.")
  private boolean prune;

  @Option(
      names = "--verify",
      description = "With --to: then compare digests, which reads the branches on both sides.")
  private boolean verify;

  @Option(names = "--allow-empty", description = "Let a glob match nothing.")
  private boolean allowEmpty;

  @Option(
      names = "--require-complete",
      description =
          "With --apply: exit with 1 unless the files are whole sets, and all is published.")
  private boolean requireComplete;

  @Mixin private CarryOption carrying;
  @Mixin private LabelOption labels;

  private final Consumer<Moved> pace;

  SyncCommand() {
    this(_ -> {});
  }

  /** The pace hears of each chunk that a partner has taken, and may hold the sync back. */
  @VisibleForTesting
  public SyncCommand(Consumer<Moved> pace) {
    this.pace = pace;
  }

  @Override
  public void run(Database db) throws IOException {
    Transfer transfer = new Transfer(output);
    Remote source = PatientRemote.of(db::call);
    Pump pump = carrying.of(new Pump(source, Transfer.workers(), takeOver), transfer);
    Mirroring mirroring = new Mirroring(source, Transfer.workers());
    if (way.partner != null) {
      try (Database partner = connectToPartner(way.partner)) {
        sync(
            db,
            pump,
            mirroring,
            new Partner(partner::call, origin, partner.config().asPartner()),
            transfer);
      }
    } else if (way.folder != null) {
      List<String> matching = labelled(db, mirroring.select(branches, null, allowEmpty));
      Pump.Result sent =
          matching.isEmpty()
              ? Pump.Result.NOTHING
              : pump.export(way.folder, matching, since, chunkSize, transfer::progress);
      transfer.report("Exported", sent.moved(), sent.branches());
    } else {
      apply(new Partner(db::call, origin), transfer);
    }
  }

  private List<String> labelled(Database db, Mirroring.Selection selected) {
    return labels.isGiven() && !selected.branches().isEmpty()
        ? labels.ownMatches(db, selected.branches(), allowEmpty).stream().map(Branch::ref).toList()
        : selected.branches();
  }

  /** Prunes last, so that a sync which fails deletes nothing. */
  private void sync(
      Database db, Pump pump, Mirroring mirroring, Partner partner, Transfer transfer) {
    Mirroring.Selection selected = mirroring.select(branches, prune ? partner : null, allowEmpty);
    List<String> matching = labelled(db, selected);
    Pump.Result sent =
        matching.isEmpty()
            ? Pump.Result.NOTHING
            : pump.sync(partner, matching, chunkSize, pace.andThen(transfer::progress));
    if (verify) {
      output.progress("Comparing digests...");
      List<String> differing = mirroring.differing(sent.branches(), partner);
      if (!differing.isEmpty()) {
        throw new Failure(
            "these branches and their mirrors have different digests: %s. Run `check` on both clusters"
                .formatted(String.join(", ", differing)));
      }
      transfer.note("The digests are equal.");
    }
    if (prune) {
      transfer.notePruned(partner.prune(selected.deleted()), selected.unknown());
    }
    transfer.report("Synced", sent.moved(), sent.branches());
  }

  @Override
  public void checkOptions() {
    if (way.files.isEmpty() == branches.isEmpty()) {
      throw new Failure(
          branches.isEmpty()
              ? "say what to send with --branch NAME, or --branch '*' for everything"
              : "--apply takes whatever branches the files hold; leave out --branch");
    } else if (labels.isGiven() && branches.isEmpty()) {
      throw new Failure("--apply takes whatever branches the files hold; leave out --label");
    } else if ((prune || verify) && way.partner == null) {
      throw new Failure("--prune and --verify need the partner itself, so they go with --to");
    } else if (requireComplete && way.files.isEmpty()) {
      throw new Failure("--require-complete goes with --apply; nothing else ever waits");
    } else if (chunkSize < 1) {
      throw new Failure("--chunk-size is " + chunkSize + "; give 1 or more");
    } else if (since != 0 && way.folder == null) {
      throw new Failure("--since goes with --export; a partner knows by itself what it lacks");
    } else if (takeOver && !way.files.isEmpty()) {
      throw new Failure("the source decides that; pass --take-over with --export");
    } else if (!origin.isEmpty() && way.folder != null) {
      throw new Failure("files do not carry the mirrors' name; pass --as with --apply");
    } else if (way.folder != null && new BackupFolder(way.folder).holdsBackup()) {
      throw new Failure(way.folder + " holds a backup; export to another folder");
    }
  }

  private void apply(Partner cluster, Transfer transfer) throws IOException {
    Partner.Applied applied = cluster.applyFiles(way.files, Transfer.workers(), transfer::progress);
    for (RunStatus status : applied.unpublished()) {
      if (status.getState() == RunStatus.State.REFUSED) {
        throw new Failure(status.getReason());
      }
    }
    List<String> waiting = applied.unpublished().stream().map(RunStatus::getReason).toList();
    if (requireComplete
        && (waiting.isEmpty() ? ChunkFiles.gapIn(way.files).orElse(null) : waiting.getFirst())
            instanceof String gap) {
      throw new Failure(
          gap + ". The cluster keeps what the files hold; apply them again with the rest");
    }
    List<Run> runs = applied.runs();
    transfer.report(
        "Applied",
        applied.moved(),
        runs.stream().mapToLong(run -> run.getStopsList().getLast()).max().orElse(0),
        runs.stream()
            .map(Run::getName)
            .filter(name -> !name.isEmpty())
            .distinct()
            .sorted()
            .toList(),
        waiting);
  }
}
