package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that are imported over what they, or earlier releases, loaded before. */
class CorrectionTest {
  private final MemoryGraph graph = new MemoryGraph();
  @TempDir private Path dir;

  @Test
  void theBranchDecidesAColumnsType() throws IOException {
    entities("id,km,n,code,region,dry\na,1.5,1,007,EU,true\nb,2.5,2,12,NA,false\n", Existing.ASK);
    entities("id,km,n,code,region,dry\nc,3,4.0,13,NA,1\n", Existing.REPLACE);
    assertThat(graph.props("c"))
        .isEqualTo(Map.of("km", 3.0, "n", 4L, "code", "13", "region", "NA", "dry", true));
    entities("{\"id\":\"a\",\"km\":2,\"n\":5.0,\"code\":14}", Existing.ASK);
    assertThat(graph.props("a"))
        .containsEntry("km", 2.0)
        .containsEntry("n", 5L)
        .containsEntry("code", "14");
    assertThatThrownBy(() -> entities("id,km\na,dry\n", Existing.ASK))
        .hasMessageContainingAll("line 2", "'km'", "the branch", "--text-column");
    entities("id,n:double\na,5\n", Existing.ASK);
    assertThat(graph.props("a")).containsEntry("n", 5.0);
  }

  @Test
  void oneFractionRetypesNoOtherRow() throws IOException {
    entities("id,n\na,1\nb,2\n", Existing.ASK);
    entities("id,n\na,1\nb,2.5\n", Existing.ASK);
    assertThat(entities("id,n\na,1\nb,2.5\n", Existing.ASK)).isZero();
    assertThat(List.of(graph.props("a"), graph.props("b")))
        .containsExactly(Map.of("n", 1L), Map.of("n", 2.5));
  }

  @Test
  void theBranchDecidesHowAnIdIsSpelled() throws IOException {
    river("id,to\n101.0,103.0\n102.1,103.0\n103.0,\n", "id", "to", Existing.ASK);
    river("id,to\n7,\n", "id", "to", Existing.ASK);
    river("id,to\n101.0,7.0\n", "id", "to", Existing.ASK);
    river("id,to\n7.0,102.1\n", "id", "to", Existing.ASK);
    assertThat(graph.entities).containsOnlyKeys("101.0", "102.1", "103.0", "7");
    assertThat(graph.shownLinks()).containsExactly("101.0>7:0{}", "102.1>103.0:0{}", "7>102.1:0{}");
  }

  @Test
  void replacingClearsWhatARowLacksOfItsTablesColumns() throws IOException {
    entities(
        "{\"id\":\"a\",\"dam\":{\"h\":1}}\n{\"id\":\"b\",\"q\":1,\"dam\":{\"h\":2,\"w\":3}}",
        Existing.ASK);
    graph.put("b", "", Map.of("own", true));
    entities(
        "{\"id\":\"a\",\"q\":2,\"dam\":null}\n{\"id\":\"b\",\"dam\":{\"h\":2}}", Existing.REPLACE);
    assertThat(graph.props("a")).isEqualTo(Map.of("q", 2L));
    assertThat(graph.props("b")).isEqualTo(Map.of("dam.h", 2L, "own", true));
  }

  @Test
  void parallelLinksKeepTheirKeysWhateverTheOrderOfTheRows() throws IOException {
    links("a,b,1\na,b,2\na,b,3\n", Existing.ASK);
    graph.link(new Link("a", "link", "b", "0-2", Map.of("w", 3L, "loss", 0.5)));
    assertThat(links("a,b,3\na,b,1\na,b,2\n", Existing.ASK)).isZero();
    links("a,b,3\na,b,9\n", Existing.REPLACE);
    assertThat(graph.shownLinks()).containsExactly("a>b:0-2{loss=0.5, w=3}", "a>b:0{w=9}");
  }

  @Test
  void updatingCorrectsOneLinkAndLeavesItsSiblings() throws IOException {
    links("a,b,1\na,c,2\n", Existing.ASK);
    assertThatThrownBy(() -> links("a,b,3\n", Existing.ASK)).hasMessageContaining("--update");
    links("a,b,3\n", Existing.UPDATE);
    assertThat(graph.shownLinks()).containsExactly("a>b:0{w=3}", "a>c:0{w=2}");
  }

  @Test
  void replacingWithOnlyTheChangedRowsRemovesNoSibling() throws IOException {
    links("a,b,1\na,c,2\nb,c,3\n", Existing.ASK);
    assertThatThrownBy(() -> links("a,b,4\n", Existing.REPLACE))
        .hasMessageContainingAll("line 2", "from 'a' to 'c'", "--update");
    assertThat(graph.shownLinks()).containsExactly("a>b:0{w=1}", "a>c:0{w=2}", "b>c:0{w=3}");
    links("a,b,4\nb,c,3\n", Existing.REPLACE);
    assertThat(graph.shownLinks()).containsExactly("a>b:0{w=4}", "b>c:0{w=3}");
  }

  /** The key is the one that the first release gave a link with the share 1.0. */
  @Test
  void aLinkWithAHashedKeyIsCorrectedWhateverWasDoneToIt() throws IOException {
    String hashed = "a022e44a803bc39f";
    Stream.of("a", "b", "c", "d", "z").forEach(id -> graph.put(id, "", Map.of()));
    graph.link(new Link("a", "link", "z", hashed, Map.of("share", 1.0)));
    graph.link(new Link("b", "link", "z", hashed, Map.of("share", 1.0, "loss", 0.5)));
    graph.link(new Link("c", "link", "z", hashed, Map.of("share", 7.0)));
    graph.link(new Link("d", "link", "z", hashed, Map.of("share", 1.0, "loss", 0.5)));
    ImportOptions options = options(Existing.REPLACE);
    options.links = file("source,target,share\na,z,1\nb,z,2\nc,z,3\nd,a,4\n");
    options.removeLinks = MemoryGraph.listInDoubt(catchThrowable(() -> graph.load(options, 0)));
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.shownLinks())
        .containsExactly(
            "a>z:" + hashed + "{share=1.0}",
            "b>z:0{loss=0.5, share=2.0}",
            "c>z:" + hashed + "{share=3.0}",
            "d>a:0{share=4.0}");
  }

  @Test
  void anOldRiversLinksLoseTheirCopiesAndTheirDoubles() throws IOException {
    graph.put("a", "", Map.of("to", "b", "km", 1.5));
    graph.put("b", "", Map.of());
    graph.link(new Link("a", "link", "b", "0", Map.of("km", 1.5, "loss", 0.5)));
    graph.link(new Link("a", "link", "b", "0-1", Map.of("km", 1.5)));
    ImportOptions options = options(Existing.ASK);
    options.entities = options.links = file("id,to,km\na,b,2.5\na,b,2.5\n");
    options.sourceColumn = "id";
    options.removeLinks = MemoryGraph.listInDoubt(catchThrowable(() -> graph.load(options, 0)));
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.shownLinks()).containsExactly("a>b:0{loss=0.5}");
  }

  @Test
  void aReachBetweenTwoJunctionsMovesOnlyItsOwnLink() throws IOException {
    Stream.of("1", "2").forEach(id -> graph.put(id, "", Map.of()));
    graph.link(new Link("1", "link", "2", "0", Map.of("km", 1L)));
    river("id,up,down,km\nr,1,2,1\ns,1,2,1\nt,1,3,1\n", "up", "down", Existing.ASK);
    river("id,up,down\ns,2,3\n", "up", "down", Existing.REPLACE);
    assertThat(graph.shownLinks()).containsExactly("1>2:0{km=1}", "1>2:r{}", "1>3:t{}", "2>3:s{}");
  }

  private long entities(String text, Existing existing) throws IOException {
    ImportOptions options = options(existing);
    options.entities = file(text);
    return graph.load(options, Long.MAX_VALUE);
  }

  private long links(String rows, Existing existing) throws IOException {
    ImportOptions options = options(existing);
    options.links = file("source,target,w\n" + rows);
    return graph.load(options, Long.MAX_VALUE);
  }

  private void river(String text, String source, String target, Existing existing)
      throws IOException {
    ImportOptions options = options(existing);
    options.entities = file(text);
    options.links = options.entities;
    options.sourceColumn = source;
    options.targetColumn = target;
    graph.load(options, Long.MAX_VALUE);
  }

  private static ImportOptions options(Existing existing) {
    var options = new ImportOptions();
    options.existing = existing;
    options.missing = ImportOptions.Missing.CREATE;
    return options;
  }

  private List<Path> file(String text) throws IOException {
    return List.of(Files.writeString(Files.createTempFile(dir, "rows", ""), text));
  }
}
