package org.branchgraph.cli.sync;

import java.time.Instant;
import java.util.Map;
import org.branchgraph.api.ForgetPartnerRequest;
import org.branchgraph.api.ListPartnersRequest;
import org.branchgraph.api.PartnerList;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.ProtoJson;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code partner} commands. */
@Command(
    name = "partner",
    description = "See and release the snapshots that are kept for later syncs and exports.",
    subcommands = {PartnerCommand.ListAll.class, PartnerCommand.Forget.class})
public final class PartnerCommand {
  @Command(name = "list", description = "List the partners that snapshots are kept for.")
  static final class ListAll extends ClientCommand {
    @Override
    public void run(Database db) {
      PartnerList partners =
          db.call(SyncSourceGrpc.getListPartnersMethod(), ListPartnersRequest.getDefaultInstance());
      var table = new TextTable("PARTNER", "BRANCHES", "SNAPSHOTS", "OLDEST", "NEWEST");
      for (PartnerList.Partner partner : partners.getPartnersList()) {
        table.row(
            partner.getId(),
            partner.getBranches(),
            partner.getSnapshots(),
            Instant.ofEpochSecond(partner.getOldestUnixMillis() / 1000),
            Instant.ofEpochSecond(partner.getNewestUnixMillis() / 1000));
      }
      output.result(ProtoJson.of(partners), table.toString());
    }
  }

  @Command(
      name = "forget",
      description =
          "Release a partner's snapshots, or an unfinished load. Its next sync may have to send everything.")
  static final class Forget extends ClientCommand {
    @Parameters(paramLabel = "PARTNER", description = "As `partner list` shows it.")
    private String id;

    @Override
    public void run(Database db) {
      var request = ForgetPartnerRequest.newBuilder().setId(id).build();
      if (db.call(SyncSourceGrpc.getForgetPartnerMethod(), request).getPins() == 0) {
        throw new Failure("nothing is kept for '" + id + "'; see `partner list`");
      }
      output.result(
          Map.of("forgotten", id), "Forgot " + id + ". Nothing is kept for it any longer.");
    }
  }
}
