-- These functions of the generator have other parameters or results now, or are gone.
DROP FUNCTION IF EXISTS cellshift.list_image_columns, cellshift.render_acceptance, cellshift.create_guard_branches, cellshift.create_shortcut_branches, cellshift.render_chain,
    cellshift.define_fenced_rows_flag;
