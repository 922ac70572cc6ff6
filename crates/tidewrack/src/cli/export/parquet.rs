//! Writes a table as Parquet.

use std::{io::Write, sync::Arc};

use anyhow::{Context, Result};
use parquet::{
    basic::{Compression, LogicalType, Repetition, TimeUnit, Type as Physical},
    data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    file::{
        properties::WriterProperties,
        writer::{SerializedColumnWriter, SerializedFileWriter},
    },
    schema::types::Type,
};
use serde_json::Value;

use super::table::{Column, Kind};

/// A group of rows is written once it takes about so much memory.
const GROUP_BYTES: usize = 64 << 20;

fn type_of(Column { name, kind, is_list }: &Column) -> Result<Arc<Type>> {
    let (physical, logical) = match kind {
        Kind::Bool => (Physical::BOOLEAN, None),
        Kind::Int => (Physical::INT64, None),
        Kind::Double => (Physical::DOUBLE, None),
        Kind::Text => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
        Kind::Time => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::NANOS))),
    };
    let value = Type::primitive_type_builder(if *is_list { "element" } else { name }, physical);
    let value = Arc::new(value.with_logical_type(logical).with_repetition(Repetition::OPTIONAL).build()?);
    if !is_list {
        return Ok(value);
    }
    let group =
        |name, repetition, inner| Type::group_type_builder(name).with_repetition(repetition).with_fields(vec![inner]);
    let elements = Arc::new(group("list", Repetition::REPEATED, value).build()?);
    Ok(Arc::new(group(name, Repetition::REQUIRED, elements).with_logical_type(Some(LogicalType::List)).build()?))
}

fn write_cells<T: DataType>(
    mut writer: SerializedColumnWriter,
    cells: Vec<Value>,
    convert: fn(Value) -> Option<T::T>,
) -> Result<()> {
    // How much of its path each value or gap has, and whether it goes on with a list.
    let (mut values, mut defined, mut repeated) = (Vec::new(), Vec::new(), Vec::new());
    for cell in cells {
        match cell {
            Value::Array(list) => {
                repeated.extend((0..list.len().max(1)).map(|at| i16::from(at > 0)));
                defined.resize(repeated.len(), if list.is_empty() { 0 } else { 2 });
                values.extend(list.into_iter().filter_map(convert));
            }
            cell => {
                defined.push(i16::from(!cell.is_null()));
                values.extend(convert(cell));
            }
        }
    }
    writer.typed::<T>().write_batch(&values, Some(&defined), Some(&repeated[..]).filter(|all| !all.is_empty()))?;
    Ok(writer.close()?)
}

pub fn write(
    out: impl Write + Send,
    columns: &[Column],
    rows: impl Iterator<Item = Result<Vec<Vec<Value>>>>,
) -> Result<()> {
    let schema = Type::group_type_builder("spans").with_fields(columns.iter().map(type_of).collect::<Result<_>>()?);
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default())).build();
    let mut file = SerializedFileWriter::new(out, Arc::new(schema.build()?), Arc::new(properties))?;
    let mut rows = rows.peekable();
    while rows.peek().is_some() {
        let (mut cells, mut bytes) = (vec![Vec::new(); columns.len()], 0);
        while let Some(rows) = rows.next_if(|_| bytes < GROUP_BYTES) {
            for (at, cell) in rows?.into_iter().flat_map(|row| row.into_iter().enumerate()) {
                let values = cell.as_array().map_or(std::slice::from_ref(&cell), Vec::as_slice);
                bytes += 32 + values.iter().map(|value| 32 + value.as_str().map_or(0, str::len)).sum::<usize>();
                cells[at].push(cell);
            }
        }
        let mut group = file.next_row_group()?;
        for (column, cells) in columns.iter().zip(cells) {
            let writer = group.next_column()?.context("the schema lacks a column")?;
            let text =
                |cell| if let Value::String(text) = cell { Some(ByteArray::from(text.into_bytes())) } else { None };
            match column.kind {
                Kind::Bool => write_cells::<BoolType>(writer, cells, |cell| cell.as_bool()),
                Kind::Int | Kind::Time => write_cells::<Int64Type>(writer, cells, |cell| cell.as_i64()),
                Kind::Double => write_cells::<DoubleType>(writer, cells, |cell| {
                    cell.as_f64().or_else(|| cell.as_str()?.parse().ok())
                }),
                Kind::Text => write_cells::<ByteArrayType>(writer, cells, text),
            }?;
        }
        group.close()?;
    }
    Ok(file.close().map(drop)?)
}
