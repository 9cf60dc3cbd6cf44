-- DDL that can change a cached result or its dependencies must pass the barrier. DDL
-- counts as such unless a rule here shows that it cannot. A cached query reads only tracked tables
-- and views, and calls only built-in functions and C functions of extensions.

-- Returns whether a relation or type with this name could hide one that a cached query uses.
CREATE OR REPLACE FUNCTION pulse.can_hide_type(name name, namespace oid) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_type LEFT JOIN pg_class ON pg_class.oid = typrelid
    WHERE typname = name AND typnamespace <> namespace
      AND typnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
      AND (typrelid = 0 OR relkind IN ('v', 'c') OR pulse.find_tracked_ancestor(typrelid) IS NOT NULL))
$$;

-- Returns whether a function could hide the column in "name(row)", or the cast in "name(value)".
CREATE OR REPLACE FUNCTION pulse.can_hide_column_or_cast(function pg_proc) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT function.pronargs > 0 AND function.pronargs - function.pronargdefaults <= 1 AND (
    EXISTS (SELECT FROM pg_type WHERE typname = function.proname AND typrelid = 0)
    OR EXISTS (SELECT FROM pg_type WHERE oid IN (function.proargtypes[0], function.provariadic) AND CASE
      -- The row of a subquery can have any column.
      WHEN typtype = 'p' THEN typname ~ '^(record|any(element|compatible)?(nonarray)?)$'
      WHEN typcategory = 'C' OR EXISTS (SELECT FROM pg_cast JOIN pg_type AS source ON source.oid = castsource
          WHERE casttarget = pg_type.oid AND source.typcategory = 'C')
        THEN EXISTS (SELECT FROM pg_attribute WHERE attname = function.proname AND attrelid >= 16384) END))
$$;

-- Returns whether a schema has another kind of object that could hide one that a cached query uses.
CREATE OR REPLACE FUNCTION pulse.has_shadowing_objects(namespace oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_operator WHERE oprnamespace = namespace)
    OR EXISTS (SELECT FROM pg_collation WHERE collnamespace = namespace)
    OR EXISTS (SELECT FROM pg_ts_config WHERE cfgnamespace = namespace)
    OR EXISTS (SELECT FROM pg_proc WHERE CASE WHEN pronamespace = namespace THEN pulse.can_hide_column_or_cast(pg_proc) END)
    OR EXISTS (SELECT FROM pg_proc AS revealed JOIN pg_proc AS namesake USING (proname)
        JOIN pg_language ON pg_language.oid = namesake.prolang
      WHERE revealed.pronamespace = namespace AND namesake.pronamespace <> namespace
        AND (lanname IN ('c', 'internal') OR namesake.pronamespace = 'pg_catalog'::regnamespace))
$$;

-- The catalog in such a snapshot can lack tables, partitions and views that cached queries use.
CREATE OR REPLACE FUNCTION pulse.has_transaction_snapshot() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');

CREATE OR REPLACE FUNCTION pulse.can_affect_queries(
  command_tag text, object_type text, class regclass, object oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF command_tag IN ('COMMENT', 'REINDEX', 'REFRESH MATERIALIZED VIEW', 'ALTER DEFAULT PRIVILEGES',
                     'CREATE SCHEMA', 'SECURITY LABEL') THEN
    RETURN false;
  ELSIF command_tag = 'GRANT' THEN
    -- USAGE can add a schema to the effective search_path.
    RETURN object_type = 'SCHEMA' AND (pulse.has_transaction_snapshot()
      OR EXISTS (SELECT FROM pg_type WHERE typcategory <> 'A' AND pulse.can_hide_type(typname, typnamespace))
      OR EXISTS (SELECT FROM pg_namespace WHERE age(xmin) <= 0 AND pulse.has_shadowing_objects(oid)));
  ELSIF pulse.has_transaction_snapshot() AND object_type <> 'index'
      AND NOT starts_with(coalesce((pg_identify_object(class, object, 0)).schema, ''), 'pg_temp') THEN
    RETURN true;
  END IF;
  RETURN CASE class
    WHEN 'pg_class'::regclass THEN (SELECT
        CASE WHEN root IS NOT NULL -- A new partition is empty.
               THEN command_tag <> 'CREATE TABLE' OR NOT pulse.is_trackable(root)
             WHEN pulse.has_tracked_rows(object) THEN true
             WHEN relpersistence = 't' THEN false
             -- Only the creation of a view writes the dependency of its row type.
             WHEN relkind IN ('v', 'c') THEN command_tag NOT LIKE 'CREATE %' OR NOT EXISTS (
               SELECT FROM pg_depend, pg_locks
               WHERE (pg_depend.classid, pg_depend.objid, deptype) = ('pg_type'::regclass, reltype, 'i')
                 AND transactionid = pg_depend.xmin AND pid = pg_backend_pid())
             ELSE false END
        OR (relpersistence <> 't' AND pulse.can_hide_type(relname, relnamespace))
      FROM pg_class, pulse.find_tracked_ancestor(object) AS root WHERE oid = object)
    WHEN 'pg_type'::regclass THEN (SELECT
        command_tag NOT LIKE 'CREATE %' OR pulse.can_hide_type(typname, typnamespace)
      FROM pg_type WHERE oid = object)
    WHEN 'pg_collation'::regclass THEN command_tag NOT LIKE 'CREATE %' OR (SELECT count(*) > 1
      FROM pg_collation AS changed JOIN pg_collation USING (collname) WHERE changed.oid = object)
    WHEN 'pg_proc'::regclass THEN EXISTS (SELECT
      FROM pg_proc AS changed JOIN pg_proc AS namesake USING (proname)
        JOIN pg_language ON pg_language.oid = namesake.prolang
      WHERE changed.oid = object
        AND (lanname IN ('c', 'internal') OR namesake.pronamespace = 'pg_catalog'::regnamespace))
      OR (SELECT pulse.can_hide_column_or_cast(pg_proc) FROM pg_proc WHERE oid = object)
      -- It may have replaced a C function.
      OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, object, 'e'))
    WHEN 'pg_policy'::regclass THEN (SELECT pulse.find_tracked_ancestor(polrelid) IS NOT NULL
      FROM pg_policy WHERE oid = object)
    WHEN 'pg_trigger'::regclass THEN (SELECT
        tgname IN ('pulse_rows', 'pulse_truncate') OR pronamespace = 'pulse'::regnamespace
      FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE pg_trigger.oid = object)
    ELSE class::text !~ '^pg_(constraint|statistic_ext|publication|subscription|foreign_|user_mapping)'
    END IS NOT FALSE;
END $$;

CREATE OR REPLACE FUNCTION pulse.handle_ddl_end() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  is_change boolean;
BEGIN
  IF current_setting('pulse.is_installing', true) = 'on' THEN
    RETURN;
  END IF;
  -- A relation that this one hides may be created or tracked before the commit. If that happens
  -- before the lock, the next statement sees it.
  is_change := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_class ON oid = objid
    WHERE CASE WHEN classid = 'pg_class'::regclass AND relpersistence <> 't' AND relkind NOT IN ('i', 'I', 'S')
        AND NOT pulse.can_hide_type(relname, relnamespace)
      THEN NOT pulse.try_lock_name(relname, relnamespace) END);
  -- DROP OWNED revokes privileges and removes roles from policies, but reports neither.
  is_change := is_change OR TG_TAG = 'DROP OWNED' OR current_setting('pulse.has_dropped', true) = 'on' OR EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands()
    WHERE pulse.can_affect_queries(command_tag, object_type, classid, objid));
  IF NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN
    IF pulse.has_transaction_snapshot() THEN
      -- Raises a serialization failure if a table was tracked after the snapshot.
      PERFORM FROM pulse.installation FOR SHARE;
    ELSIF is_change THEN
      -- Makes track_table wait for this transaction, or waits for it.
      PERFORM FROM pulse.installation FOR NO KEY UPDATE;
    END IF;
    IF NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN
      RETURN;
    END IF;
  END IF;
  PERFORM set_config('pulse.is_installing', 'on', true);
  -- A renamed key column stays one.
  PERFORM pulse.refresh_columns(relation, pulse.list_indexed_columns(relation) || ARRAY(
      SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (objid, objsubid)
        AND NOT column_names <@ ARRAY(SELECT name FROM pulse.list_hashable_columns(relation))))
    FROM pg_event_trigger_ddl_commands(), pulse.list_relations(objid) AS member
      JOIN pulse.tracked_tables ON relation = member
    WHERE classid = 'pg_class'::regclass AND is_change;
  IF is_change OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
      WHERE classid = 'pg_class'::regclass AND pulse.find_tracked_ancestor(objid) IS NOT NULL) THEN
    PERFORM pulse.refresh_tables();
  END IF;
  IF is_change THEN
    PERFORM pulse.mark_schema_changed();
  ELSIF TG_TAG = 'GRANT' THEN
    -- Statements are analyzed again, since the grant can make them cacheable.
    UPDATE pulse.installation SET schema_version = pg_current_xact_id() WHERE schema_version <> pg_current_xact_id();
  END IF;
  PERFORM set_config('pulse.is_installing', '', true), set_config('pulse.has_dropped', '', true);
END $$;

-- The catalog no longer describes dropped objects. A tracked table shows by its triggers.
CREATE OR REPLACE FUNCTION pulse.handle_ddl_drop() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_setting('pulse.is_installing', true) IS DISTINCT FROM 'on' AND EXISTS (
      SELECT FROM pg_event_trigger_dropped_objects()
      WHERE (original OR normal OR object_type IN ('trigger', 'table column')) AND NOT is_temporary
        AND CASE object_type
          WHEN 'trigger' THEN address_names[3] IN ('pulse_rows', 'pulse_truncate')
          WHEN 'table column' THEN pulse.has_tracked_rows(objid)
          ELSE object_type !~ '^(table|table constraint|index|sequence|default value|function|procedure|schema|materialized view|foreign table|statistics object|publication.*|subscription|server|user mapping)$'
          END) THEN
    PERFORM set_config('pulse.has_dropped', 'on', true);
  END IF;
END $$;

-- This command commits before ddl_command_end fires, so no barrier could precede its effect.
CREATE OR REPLACE FUNCTION pulse.handle_ddl_start() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  -- After a comment or a quote has begun, a semicolon need not end the statement. Escapes can spell any name.
  -- The session's standard_conforming_strings applies to this body, so a backslash needs E'...'.
  IF current_query() ~* E'\\mdetach\\M[^;]*((--|/\\*|["''$]).*)?\\mconcurrently\\M'
      AND current_setting('pulse.is_installing', true) IS DISTINCT FROM 'on'
      AND (SELECT is_enforced FROM pulse.binding)
      AND EXISTS (SELECT FROM pg_class WHERE relkind = 'p'
                    AND (strpos(lower(current_query()), lower(replace(relname, '"', '""') COLLATE "default")) > 0
                         OR current_query() ~* 'u&"')
                    AND pulse.has_tracked_rows(oid)) THEN
    RAISE EXCEPTION 'DETACH PARTITION CONCURRENTLY cannot pass the write barrier of Pulse Cache'
      USING ERRCODE = 'feature_not_supported',
        HINT = 'Omit CONCURRENTLY, and run the SQL with "pulse postgres exec".';
  END IF;
END $$;

DO $$
DECLARE
  command text;
BEGIN
  INSERT INTO pulse.unrecorded_installations SELECT pg_current_xact_id()
    WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'pulse_ddl_end' AND evtenabled = 'A')
    ON CONFLICT DO NOTHING;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_start;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_end;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_drop;
  CREATE EVENT TRIGGER pulse_ddl_start ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
    EXECUTE FUNCTION pulse.handle_ddl_start();
  CREATE EVENT TRIGGER pulse_ddl_end ON ddl_command_end EXECUTE FUNCTION pulse.handle_ddl_end();
  CREATE EVENT TRIGGER pulse_ddl_drop ON sql_drop EXECUTE FUNCTION pulse.handle_ddl_drop();
  ALTER EVENT TRIGGER pulse_ddl_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER pulse_ddl_end ENABLE ALWAYS;
  ALTER EVENT TRIGGER pulse_ddl_drop ENABLE ALWAYS;
  -- The event triggers run with this role's rights, so no other role may own what they call.
  FOR command IN SELECT name FROM (
      SELECT 'SCHEMA pulse', nspowner FROM pg_namespace WHERE nspname = 'pulse'
      UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner FROM pg_proc
        WHERE pronamespace = 'pulse'::regnamespace
      UNION ALL SELECT 'TABLE ' || oid::regclass, relowner FROM pg_class
        WHERE relnamespace = 'pulse'::regnamespace AND relkind IN ('r', 'S', 'v')
      ) AS objects(name, owner_id) WHERE pg_get_userbyid(owner_id) <> current_user LOOP
    EXECUTE format('ALTER %s OWNER TO CURRENT_USER', command);
  END LOOP;
END $$;

SELECT pulse.restore_tracked_tables();
SELECT pulse.refresh_tables();
-- Roots first, since they take over the tracked tables beneath them.
SELECT pulse.merge_tracked_partitions(relation) FROM pulse.tracked_tables
  ORDER BY (SELECT count(*) FROM pg_partition_ancestors(relation));
SELECT pulse.generate_row_function(relation) FROM pulse.tracked_tables;
SELECT pulse.refresh_columns(relation, pulse.list_indexed_columns(relation)) FROM pulse.tracked_tables;
UPDATE pulse.installation SET schema_version = pg_current_xact_id();

GRANT USAGE ON SCHEMA pulse TO PUBLIC;
GRANT SELECT ON pulse.installation, pulse.binding, pulse.tracked_tables, pulse.earlier_transactions,
  pulse.unrecorded_installations, pulse.generation, pulse.lease_holder, pulse.lease_start TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pulse TO PUBLIC;

SET LOCAL search_path TO DEFAULT;
SELECT pulse.pin_settings();
SELECT pulse.pin_event_triggers();

SET LOCAL pulse.is_installing = '';
SELECT set_config('search_path', current_setting('pulse.caller_path'), true);
