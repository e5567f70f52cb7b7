package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.branchgraph.files.ImportOptions.Existing;
import org.junit.jupiter.api.Test;

/** What a row leaves out changes nothing that the files do not speak of. */
class SparseRowsTest extends MemoryImports {
  @Test
  void aRowThatLeavesItsTypeToAnotherFileOrTheBranchReplacesNoUntypedEntities() throws IOException {
    graph.put("gauge", "", Map.of());
    graph.put("stored", "Dam", Map.of());
    graph.put("gone", "Dam", Map.of());
    options.existing = Existing.REPLACE_ALL;
    load(file("dams", "id,type\nnew,Dam\nstored,\n"), file("heights", "id,height\nnew,70\n"));
    assertThat(graph.entities).containsOnlyKeys("gauge", "stored", "new");

    load(file("gauges", "id\nother\n"));
    assertThat(graph.entities).containsOnlyKeys("other", "stored", "new");
  }

  @Test
  void anIgnoredFieldOfAnObjectKeepsItsProp() throws IOException {
    graph.put("a", "", Map.of("p.note", "edited", "p.box.x", 1L, "p.old", 1L));
    options.existing = Existing.REPLACE;
    options.ignoredColumns = List.of("p.NOTE", "p.box");
    load(file("rows", "{'id':'a','p':{'flow':1,'note':'old','box':{'x':2}}}"));
    assertThat(graph.props("a")).isEqualTo(Map.of("p.note", "edited", "p.box.x", 1L, "p.flow", 1L));
  }

  @Test
  void aFieldThatOnlyOtherPartsHaveIsRemoved() throws IOException {
    graph.put("b", "", Map.of("flow", 6L, "dam.height", 3L, "own", true));
    options.existing = Existing.REPLACE;
    file("part-00000.json", "{'id':'a','km':1,'flow':5,'dam':{'year':1950}}");
    file("part-00001.json", "{'id':'b','km':2}");
    load(dir);
    assertThat(graph.props("b")).isEqualTo(Map.of("km", 2L, "own", true));
  }

  @Test
  void butNotOneOfATableInAnotherSubfolder() throws IOException {
    graph.put("gauge", "", Map.of("height", 3L));
    options.existing = Existing.REPLACE;
    file("dams/part-00000.json", "{'id':'dam','height':70}");
    file("gauges/part-00000.json", "{'id':'gauge','level':2}");
    load(dir);
    assertThat(graph.props("gauge")).isEqualTo(Map.of("height", 3L, "level", 2L));
  }

  @Test
  void aNumberThatMeansSeveralFieldsIsRefused() throws IOException {
    options.sourceColumn = "1";
    options.targetColumn = "2";
    options.links = List.of(file("river", "{'id':1,'down':2,'order':1}\n{'id':2,'order':1}"));
    assertThatThrownBy(() -> load(options.links.getFirst()))
        .hasMessageContainingAll("line 2", "'down'", "'order'", "by its name");

    load(file("river", "{'id':1,'down':2}\n{'id':2}"));
    assertThat(graph.shownLinks()).containsExactly("1>2:0{}");
  }

  @Test
  void soItIsIfTheyLieInDifferentParts() throws IOException {
    options.ignoredColumns = List.of("2");
    file("part-00000.json", "{'id':1,'down':2,'order':1}");
    file("part-00001.json", "{'id':2,'order':1}");
    assertThatThrownBy(() -> load(dir)).hasMessageContainingAll("'down'", "'order'");
  }

  @Test
  void aFieldThatIsNamedByANumberIsMeantInEveryRow() throws IOException {
    options.ignoredColumns = List.of("3");
    load(file("months", "{'id':'a','1':5,'2':6}\n{'id':'b','3':7}"));
    assertThat(graph.props("a")).isEqualTo(Map.of("1", 5L, "2", 6L));
    assertThat(graph.props("b")).isEmpty();
  }

  @Test
  void aWholeDoubleReplacesACodeAsText() throws IOException {
    graph.put("a", "", Map.of("huc", "1202"));
    load(file("rows", "{'id':'a','huc':1203.0}"));
    assertThat(graph.props("a")).containsEntry("huc", "1203");
  }

  @Test
  void aListOfIntegersAndDoublesStaysWhenItsImportIsRepeated() throws IOException {
    options.links = List.of(file("links", "{'source':'a','target':'a','flows':[1.5,2]}"));
    load(file("rows", "{'id':'a','flows':[1,2.0]}\n{'id':'b','flows':[1.5,2]}"));
    assertThat(graph.load(options, Long.MAX_VALUE)).isZero();
  }

  @Test
  void aQuotedCellBesideBareWordsMakesNoGaps() throws IOException {
    graph.put("1", "", Map.of("risk", "High"));
    load(file("r", "id,name,day,risk\n1,'Mill',2030-01-31,NA\n"));
    assertThat(graph.props("1")).containsEntry("risk", "High");

    load(file("pandas", "id,name,risk\n1,'Mill, upper',None\n2,Weir,None\n"));
    assertThat(graph.props("1")).containsEntry("risk", "None");
  }

  @Test
  void aFileOfLinksWithoutAByteReplacesNothing() throws IOException {
    options.links = List.of(file("links.csv", "source,target\na,b\n"));
    Path entities = file("entities", "id\na\nb\n");
    load(entities);
    file("links.csv", "");
    options.existing = Existing.REPLACE;
    assertThatThrownBy(() -> load(entities)).hasMessageContaining("it is empty");
  }
}
