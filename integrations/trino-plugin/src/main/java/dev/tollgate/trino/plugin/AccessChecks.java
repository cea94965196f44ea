package dev.tollgate.trino.plugin;

import io.trino.spi.QueryId;
import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.connector.CatalogSchemaRoutineName;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.security.SystemAccessControl;
import io.trino.spi.security.SystemSecurityContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what each of Trino's access checks means for residency. Trino's interface changes with most releases, and its
 * newer ones need a newer Java than this is built with. So a proxy takes the checks by name, and denies any that is new.
 */
final class AccessChecks implements InvocationHandler {
    /** They neither read a table nor name one anew, so the operator's own access control decides them. */
    private static final Set<String> UNRELATED = Set.of(
            "checkCanCreateFunction",
            "checkCanCreateRole",
            "checkCanDenyEntityPrivilege",
            "checkCanDenySchemaPrivilege",
            "checkCanDropCatalog",
            "checkCanDropFunction",
            "checkCanDropRole",
            "checkCanExecuteQuery",
            "checkCanGrantEntityPrivilege",
            "checkCanGrantRoles",
            "checkCanGrantSchemaPrivilege",
            "checkCanImpersonateUser",
            "checkCanKillQueryOwnedBy",
            "checkCanReadSystemInformation",
            "checkCanRevokeEntityPrivilege",
            "checkCanRevokeRoles",
            "checkCanRevokeSchemaPrivilege",
            "checkCanSetSchemaAuthorization",
            "checkCanSetUser",
            "checkCanShowCreateFunction",
            "checkCanShowCreateSchema",
            "checkCanShowCurrentRoles",
            "checkCanShowFunctions",
            "checkCanShowRoleGrants",
            "checkCanShowRoles",
            "checkCanShowSchemas",
            "checkCanShowTables",
            "checkCanViewQueryOwnedBy",
            "checkCanWriteSystemInformation",
            "shutdown");

    /** Names stay visible at every cluster, so that a listing does not depend on where it runs. */
    private static final Set<String> FILTERS = Set.of(
            "filterCatalogs",
            "filterColumns",
            "filterFunctions",
            "filterSchemas",
            "filterTables",
            "filterViewQueryOwnedBy");

    /** A view stores no rows, and what it reads is checked whenever it is read. */
    private static final Set<String> READS = Set.of(
            "checkCanAddColumn",
            "checkCanAlterColumn",
            "checkCanCreateView",
            "checkCanDenyTablePrivilege",
            "checkCanDropColumn",
            "checkCanDropMaterializedView",
            "checkCanDropTable",
            "checkCanDropView",
            "checkCanGrantTablePrivilege",
            "checkCanRenameColumn",
            "checkCanRevokeTablePrivilege",
            "checkCanSetColumnComment",
            "checkCanSetMaterializedViewAuthorization",
            "checkCanSetTableAuthorization",
            "checkCanSetTableComment",
            "checkCanSetViewAuthorization",
            "checkCanSetViewComment",
            "checkCanShowColumns");

    /**
     * {@code LIKE t INCLUDING PROPERTIES} copies a location without showing it, so rows of the new table may land in t.
     * Its only sign is the check for SHOW CREATE TABLE, which therefore counts as a write.
     */
    private static final Set<String> WRITES = Set.of(
            "checkCanDeleteFromTable",
            "checkCanRenameMaterializedView",
            "checkCanRenameTable",
            "checkCanRenameView",
            "checkCanShowCreateTable",
            "checkCanTruncateTable");

    private static final Set<String> WRITES_WITH_PROPERTIES = Set.of(
            "checkCanCreateMaterializedView",
            "checkCanCreateSchema",
            "checkCanCreateTable",
            "checkCanSetMaterializedViewProperties",
            "checkCanSetTableProperties");

    /** Trino reads the table of {@code spatial_partitioning_table_name} with no check. Any like it is denied too. */
    private static final Pattern NAMES_A_PLACE = Pattern.compile(".*_(table_name|location|path)");

    private final String site;
    private final RulesFile file;
    private final Pushdowns pushdowns = new Pushdowns();

    /** Every check of a query is given its session's own ID object, so a guard lasts exactly as long as the session. */
    private final Map<QueryId, QueryGuard> guards = Collections.synchronizedMap(new WeakHashMap<>());

    private AccessChecks(String site, RulesFile file) {
        this.site = site;
        this.file = file;
    }

    static SystemAccessControl at(String site, RulesFile file) {
        return (SystemAccessControl) Proxy.newProxyInstance(
                AccessChecks.class.getClassLoader(),
                new Class<?>[] {SystemAccessControl.class},
                new AccessChecks(site, file));
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given) throws Throwable {
        Object[] arguments = given == null ? new Object[0] : given;
        if (method.getDeclaringClass() == Object.class) {
            return method.invoke(this, arguments);
        }
        if (method.getName().equals("checkCanSetEntityAuthorization")) {
            // Trino's own default makes the check for a schema, a table or a view, and denies any other kind.
            return InvocationHandler.invokeDefault(proxy, method, arguments);
        }
        return answer(method.getName(), arguments);
    }

    private @Nullable Object answer(String check, Object[] arguments) {
        if (FILTERS.contains(check)) {
            return arguments[arguments.length - 1];
        }
        return switch (check) {
            case "canAccessCatalog" -> true;
            case "getRowFilters" -> List.of();
            case "getEventListeners" -> List.of(pushdowns);
            case "getColumnMask" -> Optional.empty();
            case "getColumnMasks" -> Map.of();
            // Trino's own message for false would not say why.
            case "canExecuteFunction", "canCreateViewWithExecuteFunction" -> {
                guard(arguments).callFunction((CatalogSchemaRoutineName) arguments[1]);
                yield true;
            }
            default -> {
                check(check, arguments);
                yield null;
            }
        };
    }

    private void check(String check, Object[] arguments) {
        if (READS.contains(check)) {
            tablesAmong(arguments).forEach(guard(arguments)::read);
        } else if (WRITES.contains(check)) {
            tablesAmong(arguments).forEach(guard(arguments)::write);
        } else if (WRITES_WITH_PROPERTIES.contains(check)) {
            List<String> names = ((Map<?, ?>) arguments[2])
                    .keySet().stream().map(String.class::cast).toList();
            if (arguments[1] instanceof CatalogSchemaName schema) {
                guard(arguments).setProperties(user(arguments), schema, names);
            } else {
                guard(arguments).setProperties(user(arguments), (CatalogSchemaTableName) arguments[1], names);
            }
        } else if (!UNRELATED.contains(check)) {
            checkOther(check, arguments);
        }
    }

    private void checkOther(String check, Object[] arguments) {
        switch (check) {
            case "checkCanSelectFromColumns", "checkCanCreateViewWithSelectFromColumns" ->
                tablesAmong(arguments).forEach(guard(arguments)::readRows);
            case "checkCanInsertIntoTable", "checkCanRefreshMaterializedView" ->
                tablesAmong(arguments).forEach(guard(arguments)::writeRows);
            case "checkCanUpdateTableColumns" -> tablesAmong(arguments).forEach(guard(arguments)::rewriteRows);
            case "checkCanDropSchema" -> guard(arguments).dropSchema((CatalogSchemaName) arguments[1]);
            case "checkCanRenameSchema" ->
                guard(arguments).renameSchema((CatalogSchemaName) arguments[1], (String) arguments[2]);
            case "checkCanExecuteProcedure" ->
                guard(arguments).callProcedure(user(arguments), (CatalogSchemaRoutineName) arguments[1]);
            case "checkCanExecuteTableProcedure" ->
                guard(arguments).callTableProcedure(user(arguments), (CatalogSchemaTableName) arguments[1], (String)
                        arguments[2]);
            case "checkCanCreateCatalog" -> guard(arguments).requireAdministrator(user(arguments), "create a catalog");
            case "checkCanSetSystemSessionProperty", "checkCanSetCatalogSessionProperty" ->
                checkSessionProperty((String) arguments[arguments.length - 1]);
            default -> throw QueryGuard.denial("do not know this Trino's " + check + ", so they deny it.");
        }
    }

    private void checkSessionProperty(String name) {
        if (name.equals(Handshake.PROPERTY)) {
            throw QueryGuard.denial(Handshake.answer(site, file.current().digest()));
        }
        if (NAMES_A_PLACE.matcher(name).matches()) {
            throw QueryGuard.denial(
                    "deny the session property " + name + ", since Trino does not check what it names.");
        }
    }

    private QueryGuard guard(Object[] arguments) {
        return guards.computeIfAbsent(
                ((SystemSecurityContext) arguments[0]).getQueryId(),
                id -> new QueryGuard(site, file.current().rules(), pushdowns.mayBeOn(id.toString())));
    }

    private static String user(Object[] arguments) {
        return ((SystemSecurityContext) arguments[0]).getIdentity().getUser();
    }

    private static Stream<CatalogSchemaTableName> tablesAmong(Object[] arguments) {
        return Stream.of(arguments)
                .filter(CatalogSchemaTableName.class::isInstance)
                .map(CatalogSchemaTableName.class::cast);
    }
}
