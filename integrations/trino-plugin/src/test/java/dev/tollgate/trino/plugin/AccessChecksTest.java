package dev.tollgate.trino.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.trino.spi.Plugin;
import io.trino.spi.QueryId;
import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.security.Identity;
import io.trino.spi.security.SystemAccessControl;
import io.trino.spi.security.SystemSecurityContext;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Makes the checks that Trino would make, through its own interface. */
class AccessChecksTest {
    private static final Rules RULES = new Rules(
            List.of(List.of("hive", "ice"), List.of("pg"), List.of("mysql"), List.of("glue", "delta")),
            Map.of(
                    "hive.hr.*",
                    keptTo("iad"),
                    "hive.hr.holidays",
                    Rule.OPEN,
                    "hive.sales.pay",
                    keptTo("iad"),
                    "hive.sales.odd name",
                    Rule.OPEN,
                    "hive.us.*",
                    keptTo("iad"),
                    "hive.usa.*",
                    keptTo("iad"),
                    "hive.west.*",
                    keptTo("iad", "lon"),
                    "hive.web.clicks",
                    new Rule(Sites.of(List.of("iad")), Sites.of(List.of("iad", "lon"))),
                    "glue.hr.*",
                    keptTo("iad"),
                    "pg.*",
                    keptTo("iad")),
            new Exemptions(
                    Set.of("admin"),
                    Set.of("engine"),
                    Set.of("hive.udf.*"),
                    Set.of("pg.system.*", "hive.system.query", "mysql.system.query"),
                    Set.of("hive.*", "hive.s.external", "hive.placed.*", "mysql.*", "glue.s.checked")));

    private static final Map<String, String> NO_PUSHDOWNS = Map.of(
            "enable_dynamic_filtering",
            "false",
            "predicate_pushdown_use_table_properties",
            "false",
            "optimize_metadata_queries",
            "false");

    private Path file;

    @BeforeEach
    void writeTheRules(@TempDir Path folder) throws IOException {
        file = Files.writeString(folder.resolve("rules"), RulesText.write(RULES));
    }

    /** The checks of one query, with semicolons between. The outcome is part of a denial, or empty. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fra | ann   | select hive.sales.orders                          |
            fra | ann   | select hive.sales.pay                             | keep hive.sales.pay to the sites [iad]
            fra | admin | select hive.sales.pay                             | keep hive.sales.pay
            iad | ann   | select hive.sales.pay                             |
            fra | ann   | select hive.hr.anything                           | keep hive.hr.anything
            fra | ann   | select hive.hr.holidays                           |
            fra | ann   | select hive.hrx.t                                 |
            fra | ann   | select system.runtime.nodes; select hive.hr.pay   | keep hive.hr.pay
            fra | ann   | select pg.information_schema.tables               |
            fra | ann   | viewSelect hive.hr.pay                            | keep hive.hr.pay
            fra | ann   | select hive.sales.pay$partitions                  | keep hive.sales.pay$partitions
            fra | ann   | select hive.hr.holidays$files                     |
            fra | ann   | select ice.sales.pay                              | keep ice.sales.pay
            iad | ann   | select other.sales.orders                         | add it to metastores
            fra | ann   | select hive.sales.páy                             | another spelling
            fra | ann   | select hive.@hive#sales.pay                       | another spelling
            fra | ann   | select hive.sales.pay$files$x                     | another spelling
            iad | ann   | select hive.hr.*                                  | another spelling
            fra | ann   | select hive.sales.odd name                        |
            fra | ann   | select mysql.any thing.at all                     |
            iad | ann   | insert hive.s.t; select hive.hr.pay               | take hive.hr.pay outside
            iad | ann   | select hive.hr.pay; insert hive.s.t               | take hive.hr.pay outside
            iad | ann   | delete hive.s.t; viewSelect hive.hr.pay           | take hive.hr.pay outside
            iad | ann   | update hive.s.t; select hive.hr.pay               | take hive.hr.pay outside
            iad | ann   | refresh ice.s.t; select hive.hr.pay               | take hive.hr.pay outside
            iad | ann   | create hive.west.t; select hive.hr.pay            | take hive.hr.pay outside
            iad | ann   | create hive.hr.t; select hive.west.t              |
            iad | ann   | insert ice.hr.t; select hive.s.t; select pg.s.t   |
            iad | ann   | insert hive.web.clicks; select hive.hr.pay        | take hive.hr.pay outside
            iad | ann   | delete hive.web.clicks; select hive.web.clicks    |
            fra | ann   | insert hive.hr.pay                                | keep hive.hr.pay
            iad | ann   | showCreate hive.s.t; create hive.hr.t             | take hive.hr.t outside
            iad | ann   | showCreate hive.hr.t; create hive.s.t             | take hive.hr.t outside
            fra | ann   | create hive.s.t,format,engine                     |
            iad | ann   | create hive.s.t,format,external_location          | property external_location
            iad | ann   | create mysql.s.t,something_new                    | property something_new
            iad | admin | create hive.s.t,external_location                 | lists that very name
            iad | admin | create hive.s.external,external_location          |
            iad | admin | create hive.hr.t,external_location                |
            iad | admin | createSchema hive.s.-,location                    | lists that very name
            iad | admin | createSchema hive.placed.-,location               |
            iad | admin | execute ice.s.t,ADD_FILES                         | lists that very name
            fra | ann   | select glue.s.t                                   | is a second name
            fra | admin | viewSelect glue.s.t$partitions                    | is a second name
            iad | ann   | create hive.s.t; select glue.s.t                  | is a second name
            iad | ann   | rename glue.s.t,glue.s.checked                    | is a second name
            iad | ann   | renameSchema glue.r.-,s                           | is a second name
            iad | ann   | select glue.s.t                                        |
            iad | ann   | create hive.hr.t; select glue.s.t                      |
            iad | ann   | insert glue.s.t; select hive.s.t                       |
            iad | ann   | insert glue.s.t; select hive.hr.pay                    | take hive.hr.pay outside
            iad | ann   | insert glue.s.t; select glue.s.u                       | is a second name
            iad | ann   | update glue.s.t                                        | is a second name
            iad | ann   | rename glue.s.t,glue.hr.t                              | take glue.hr.t outside
            iad | ann   | showCreate glue.s.t; create hive.s.t                   | is a second name
            fra | ann   | select glue.s.checked; select delta.s.checked$history |
            iad | ann   | select glue.hr.t                                  |
            iad | ann   | setProperty ice.hr.t,data_location                | property data_location
            iad | ann   | materialize ice.hr.t,storage_schema               | property storage_schema
            iad | ann   | createSchema hive.s.-,location                    | property location
            iad | ann   | rename hive.hr.pay,hive.s.t                       | take hive.hr.pay outside
            iad | ann   | rename hive.s.t,hive.hr.pay                       | take hive.hr.pay outside
            iad | ann   | rename hive.hr.pay,hive.us.pay                    |
            iad | ann   | renameSchema ice.us.-,s                           | take ice.us.* outside
            iad | ann   | renameSchema ice.us.-,USA                         |
            iad | ann   | renameSchema ice.sales.-,s                        | different allowed_sites
            iad | ann   | renameSchema hive.us.-,hr                         | different allowed_sites
            fra | ann   | renameSchema hive.s.-,t                           |
            iad | ann   | call ice.system.register_table                    | which tables ice.system.register_table can reach
            iad | admin | call ice.system.register_table                    | which tables ice.system.register_table can reach
            iad | admin | call delta.system.register_table                  |
            fra | ann   | call system.runtime.kill_query                    |
            fra | ann   | call pg.system.execute                            | keep pg.*
            iad | ann   | execute ice.s.t,ADD_FILES                         | execute add_files
            fra | ann   | execute ice.s.t,OPTIMIZE                          |
            fra | ann   | execute ice.hr.t,OPTIMIZE                         | keep ice.hr.t
            fra | ann   | function hive.udf.square                          |
            fra | ann   | function mysql.system.query                       |
            fra | admin | viewFunction pg.system.query                      | keep pg.*
            iad | admin | function mysql.system.procedure                   | which tables mysql.system.procedure can reach
            iad | ann   | function hive.system.query                        | allowed_sites differ
            iad | ann   | insert hive.s.t; function pg.system.query         | take pg.* outside
            iad | ann   | insert hive.web.clicks; select hive.web.clicks    | between shards
            iad | ann   | select hive.web.clicks; insert hive.web.clicks    | between shards
            iad | ann   | create hive.web.clicks; viewSelect hive.web.clicks | between shards
            iad | admin | update hive.web.clicks                            | between shards
            iad | ann   | execute hive.web.clicks,OPTIMIZE                  | could merge shards
            iad | ann   | insert hive.web.clicks; select hive.s.t           |
            iad | ann   | update hive.hr.pay; select hive.hr.pay            |
            fra | ann   | dropSchema hive.sales.-                           | kept to other sites
            fra | admin | dropSchema ice.us.-                               | kept to other sites
            fra | ann   | dropSchema hive.sáles.-                           | kept to other sites
            iad | ann   | dropSchema hive.sales.-                           |
            fra | ann   | dropSchema hive.s.-                               |
            fra | ann   | call ice.system.rollback_to_snapshot              | Use ALTER TABLE EXECUTE
            fra | admin | call ice.system.rollback_to_snapshot              | Use ALTER TABLE EXECUTE
            iad | ann   | call ice.system.rollback_to_snapshot              |
            fra | ann   | giveAway hive.hr.pay                              | keep hive.hr.pay
            fra | ann   | session -.-.spatial_partitioning_table_name       | does not check what it names
            fra | ann   | session -.-.join_distribution_type                |
            iad | ann   | createCatalog other.-.-                           | create a catalog
            """)
    void aQueryIsHeldToTheRules(String site, String user, String checks, String outcome) {
        assertOutcome(site, user, NO_PUSHDOWNS, checks, outcome);
    }

    /** The first column is the value of each pushdown's property in turn, which may be on by default. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                  | select hive.hr.pay; select mysql.s.t             | values of hive.hr.pay to where mysql.s.t
                  | select mysql.s.t; viewSelect hive.hr.pay         | values of hive.hr.pay to where mysql.s.t
            true  | select hive.hr.pay; select hive.west.t           | values of hive.hr.pay to where hive.west.t
                  | select hive.hr.pay; function mysql.system.query  | values of hive.hr.pay to where mysql.*
                  | select hive.web.clicks                           | values of hive.web.clicks
            false | select hive.hr.pay; select mysql.s.t             |
                  | select hive.hr.pay; select pg.s.t                |
            true  | select hive.s.t; select mysql.s.t                |
            """)
    void dynamicFiltersTakeNoValueOutsideItsAllowedSites(String filtering, String checks, String outcome) {
        for (String property : NO_PUSHDOWNS.keySet()) {
            Map<String, String> session = new HashMap<>(NO_PUSHDOWNS);
            session.compute(property, (name, off) -> filtering);
            assertOutcome("iad", "ann", session, checks, outcome);
        }
    }

    private void assertOutcome(String site, String user, Map<String, String> session, String checks, String outcome) {
        SystemAccessControl control = controlAt(site);
        control.getEventListeners().forEach(listener -> listener.queryCreated(QueryEvents.created("q", session)));
        SystemSecurityContext query = query(user, "q");
        Throwable denial = catchThrowable(() -> {
            for (String check : checks.split("; ", -1)) {
                make(control, query, check);
            }
        });
        if (outcome == null) {
            assertThat(denial).isNull();
        } else {
            assertThat(denial).isInstanceOf(AccessDeniedException.class).hasMessageContaining(outcome);
        }
    }

    @Test
    void whatOneQueryReadsDoesNotLimitAnother() {
        SystemAccessControl control = controlAt("iad");
        SystemSecurityContext reader = query("ann", "q");
        make(control, reader, "select hive.hr.pay");
        make(control, query("ann", "r"), "insert hive.s.t");
        System.gc();
        assertThatThrownBy(() -> make(control, reader, "insert hive.s.t")).hasMessageContaining("outside");
    }

    @Test
    void everyCheckOfTheInterfaceIsKnownAndALaterOneIsDenied() throws NoSuchMethodException {
        for (Method check : SystemAccessControl.class.getMethods()) {
            assertThat(String.valueOf(failureOf(check))).as(check.getName()).doesNotContain("do not know this Trino's");
        }
        assertThat(failureOf(Runnable.class.getMethod("run"))).hasMessageContaining("do not know this Trino's run");
    }

    private Throwable failureOf(Method check) {
        SystemAccessControl control = controlAt("fra");
        return catchThrowable(() -> Proxy.getInvocationHandler(control).invoke(control, check, new Object[3]));
    }

    @Test
    void theRouterIsToldTheSiteAndTheRulesThatTheFileHasNow() throws IOException {
        SystemAccessControl control = controlAt("fra");
        assertThat(handshake(control)).endsWith(Handshake.answer("fra", RulesText.digest(RULES)));

        Rules later = new Rules(RULES.metastores, Map.of("hive.s.*", keptTo("iad")), RULES.exemptions);
        Files.writeString(file, RulesText.write(later));
        assertThat(handshake(control)).endsWith(Handshake.answer("fra", RulesText.digest(later)));
        assertThatThrownBy(() -> make(control, query("ann", "q"), "select hive.s.t"))
                .hasMessageContaining("keep hive.s.t");
    }

    @Test
    void rulesThatAreCutShortEditedOrGoneAllowNothing() throws IOException {
        SystemAccessControl control = controlAt("fra");
        String whole = Files.readString(file);
        for (String text : List.of("", whole.substring(0, whole.indexOf("table ")), whole.replace("[iad]", "*"))) {
            Files.writeString(file, text);
            assertThatThrownBy(() -> make(control, query("ann", "q"), "select hive.s.t"))
                    .hasMessageContaining("incomplete");
            assertThat(handshake(control)).contains("cannot be read");
        }
        Files.delete(file);
        assertThat(handshake(control)).contains("cannot be read");
        assertThatThrownBy(() -> controlAt("fra")).hasMessageContaining("tollgate trino-rules");
    }

    @Test
    void rulesThatAnEditorOnWindowsSavedAreTheSame() throws IOException {
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n") + "\r\n");
        assertThat(handshake(controlAt("fra"))).contains(RulesText.digest(RULES));
    }

    private static String handshake(SystemAccessControl control) {
        return catchThrowable(() -> control.checkCanSetSystemSessionProperty(Identity.ofUser("t"), Handshake.PROPERTY))
                .getMessage();
    }

    private SystemAccessControl controlAt(String site) {
        Plugin plugin = ServiceLoader.load(Plugin.class).findFirst().orElseThrow();
        return plugin.getSystemAccessControlFactories()
                .iterator()
                .next()
                .create(Map.of("tollgate.site", site, "tollgate.rules-file", file.toString()));
    }

    /** {@code check} is a verb, a name of three parts, and any further words after commas. */
    private static void make(SystemAccessControl control, SystemSecurityContext query, String check) {
        String[] verbAndRest = check.split(" ", 2);
        List<String> words = List.of(verbAndRest[1].split(",", -1));
        String[] name = words.get(0).split("\\.", 3);
        CatalogSchemaTableName table = table(words.get(0));
        CatalogSchemaName schema = new CatalogSchemaName(name[0], name[1]);
        CatalogSchemaRoutineName routine = new CatalogSchemaRoutineName(name[0], name[1], name[2]);
        Map<String, Object> properties = new HashMap<>();
        words.stream().skip(1).forEach(property -> properties.put(property, ""));
        switch (verbAndRest[0]) {
            case "select" -> control.checkCanSelectFromColumns(query, table, Set.of());
            case "viewSelect" -> control.checkCanCreateViewWithSelectFromColumns(query, table, Set.of());
            case "insert" -> control.checkCanInsertIntoTable(query, table);
            case "delete" -> control.checkCanDeleteFromTable(query, table);
            case "update" -> control.checkCanUpdateTableColumns(query, table, Set.of());
            case "refresh" -> control.checkCanRefreshMaterializedView(query, table);
            case "showCreate" -> control.checkCanShowCreateTable(query, table);
            case "create" -> control.checkCanCreateTable(query, table, properties);
            case "materialize" -> control.checkCanCreateMaterializedView(query, table, properties);
            case "setProperty" ->
                control.checkCanSetTableProperties(query, table, Map.of(words.get(1), Optional.empty()));
            case "createSchema" -> control.checkCanCreateSchema(query, schema, properties);
            case "rename" -> control.checkCanRenameTable(query, table, table(words.get(1)));
            case "dropSchema" -> control.checkCanDropSchema(query, schema);
            case "giveAway" -> control.checkCanSetTableAuthorization(query, table, null);
            case "session" -> control.checkCanSetSystemSessionProperty(query.getIdentity(), name[2]);
            case "renameSchema" -> control.checkCanRenameSchema(query, schema, words.get(1));
            case "call" -> control.checkCanExecuteProcedure(query, routine);
            case "execute" -> control.checkCanExecuteTableProcedure(query, table, words.get(1));
            case "function" ->
                assertThat(control.canExecuteFunction(query, routine)).isTrue();
            case "viewFunction" ->
                assertThat(control.canCreateViewWithExecuteFunction(query, routine))
                        .isTrue();
            case "createCatalog" -> control.checkCanCreateCatalog(query, name[0]);
            default -> throw new IllegalArgumentException(check);
        }
    }

    private static CatalogSchemaTableName table(String name) {
        String[] parts = name.split("\\.", 3);
        return new CatalogSchemaTableName(parts[0], parts[1], parts[2]);
    }

    private static SystemSecurityContext query(String user, String id) {
        return new SystemSecurityContext(Identity.ofUser(user), new QueryId(id), Instant.EPOCH);
    }

    private static Rule keptTo(String... sites) {
        return new Rule(Sites.of(List.of(sites)), Sites.of(List.of(sites)));
    }
}
